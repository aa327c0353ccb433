# K661: a second incident on one route was dated 18 s early

**Found by** an independent tester (a model). `1cf00ac1` was 8 s early.

**Cause.** Its start was sought in all of the entry's failures, and the first incident's filled the whole window.

**Fix.** Beside another incident, the first 5 s of the window show what is that one's: the places where failures began, or the mean time. Only the rest dates the new one.

**Not chosen.** Doing so always. A culprit's own steady errors would then take its place out of the count.

**Test.** `a_second_one_on_a_route_begins_with_its_own_harm`.
