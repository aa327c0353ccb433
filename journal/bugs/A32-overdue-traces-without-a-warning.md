# A32: reads lacked overdue traces, and did not say so

**Found by** the fault judge, once it held every status against the traces that were over 10 s late.

**How it showed.** In 3 of 16 overloads, answers about a time were whole by their own account while its traces were unsealed, for up to 5 s.

**Cause.** Answers are partial from 10 s before a lag began. But in a backlog a tree can wait for a long request that ends well after it, or for another host's agent.

**Fix.** A lag, or any late agent, reaches back to the oldest span that is overdue on any host.

**Test.** `no_answer_lacks_an_overdue_trace_unawares_in_an_overload`.

**Left.** The status stops counting a trace at its commit, up to half a second before it can be read. A call that waits for a request which is still open causes no warning.
And a deferred trace itself still comes after its 10 s, marked `late`: sealing it sooner would take the time that the cluster lacks.
