# K411: a new pod's first traces lacked their loopback hop

**Found by** an independent tester (a model).

**How it showed.** Five pods got traffic 2 s after they listened. 25 of 1,388 traces had only the sidecar's request, and were complete and sure.

**Cause.** A pod is found by the next count of processes, or when its first SYN has come through the ring. Nothing declared the time before.

**Fix.** A span at a pod's address that began before the pod was watched declares a loss of its instance, up to that moment.

**Not taken.** A loss of the whole host would mark other pods' traces at every start.

**Test.** `a_span_from_before_its_container_was_watched_may_lack_calls`.

**Cost and what is left.** Those first hops are still not captured. A pod that has none gets the same few incomplete traces.
