# A slow leader wins the election after its own hand-over

**Found by** `a_slow_leader_does_not_slow_the_others_for_long`, on seed 8, once the fix of K20 had moved the cluster's start by 1.2 s.

**How it showed.** With 200 ms on the leader's link, a commit took 529 ms five seconds on. The leader had handed over at 3.3 s, led again at 5.2 s, and
handed over once more at 6.1 s.

**Cause.** The hand-over failed, and in the election that followed the old leader stood like any other node. Why it failed was not traced. The
first guess, that the third node still honoured the old lease, is wrong: openraft 0.10.2 lets a transfer's vote pass the lease.

**Fix.** A node that steps aside does not campaign for 3 s.

**Cost.** If the hand-over fails and only that node can win, the cluster is without a leader for up to 3 s more.

**Test.** The same test, unchanged.
