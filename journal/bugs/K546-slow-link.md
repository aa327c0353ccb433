# K546: a restore over a slow link never ended

**Found by** an independent tester (a model).

**How it showed.** At 10 Mbit/s, each try of a 45 MB restore stopped after 30 s. A backup at 2 Mbit/s failed after 300 s.

**Cause.** Time was taken for a sign of a dead node. After 3 s each blob was sent to a second node too, a node allowed a body 30 s, and its 408 was final.

**Fix.** The command asks a node's `/ready` while a transfer lasts, and moves on only if that is not answered. A transfer's body may take any time if it does not stall, and a 408 is tried again.
Going by each request's own progress was weighed, but a socket's buffer hides megabytes of an upload.

**Test.** `only_patient_limits_take_a_slow_body_and_none_a_stalled_one`.

**Cost.** A frozen node holds the first requests up for 14 s, where it was 3.
