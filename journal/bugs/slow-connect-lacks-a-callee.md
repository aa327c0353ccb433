# A slow connect marked a whole trace `callee_missing`

**Found by** an independent tester (a model).

**How it showed.** An HTTPS server froze for 3 s while clients opened connections. Every call then succeeded and both its sides were stored, but 21 of 150 traces said `callee_missing`.

**Cause.** An opening that takes over 0.6 s gets a client span, `connect`, and never a server's. Assembly expected a callee for every call that had not failed.

**Fix.** A `connect` needs no callee, whether it failed or not. Nor does it count as a miss at its address, where it could have made a virtual IP pass as partly unmonitored.

**Cost.** None.

**Test.** `a_slow_connect_that_succeeds_lacks_no_callee` failed before the fix. It also holds that a call which was really lost is still marked.
