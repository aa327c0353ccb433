# A dead voter's wrong clock stayed in the median

**Found by** an independent tester (a model), as a lead from reading.

**How it showed.** Of three voters, one with a clock an hour ahead dies. When another clock later jumps ahead, cluster time jumps too, although only one running clock is wrong. Shown in a unit test only.

**Cause.** A voter's last reading was kept until the next.

**Fix.** A reading counts for 10 s. The median of the others is then known only to lie in a range, and stays where it is within that.

**Cost.** None: a step that both remaining clocks make is still followed.

**Test.** `a_dead_voters_wrong_clock_gives_no_majority_to_another`.
