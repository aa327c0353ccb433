# K241 (A15): after a node's loss, callees denied their stored callers

**Found by** the benchmark's worst day, and shown on real nodes by an independent tester (a model).

**How it showed.** A host gave up 600 calls a second, whose callees took 6 s. After three kills, 3,282 of 33,328 callees said `caller_missing`.

**Cause.** A book kept only 2,000 given-up calls for new seats. The callees of older ones passed for unrecorded calls, which also marked the host's other requests.

**Fix.** An owner remembers 16,000, of which checkpoints hold 2,000. A request that lasted over a second and began before the present view says `caller_apart`, and blames no host if its sector has moved.

**Test.** In the simulated `recovery.rs`.

**Left.** Beyond those bounds a callee has no `caused_by`. It is marked, with a true reason.
