# K583, K584, K586: three regressions of the mends for drawn scenes

**Found by** an independent tester (a model). The drawn scenes have no breakers, no names that stop resolving and no usual tail, so they showed none of these.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| K583 | A breaker that closed again every 5 s got its caller surely named | Calls that went well in every step ruled a breaker out | Not if the callee's errors have clearly risen |
| K584 | A callee whose name was gone was not named, if one caller had its address cached for 30 s | Callers had to stop together | Otherwise it is named with a hedge. Two callers that break in turn leave the same records |
| K586 | One pause took the all-clear from a route with a steady tail | That tail passed for further pauses | Without their largest pause, the slow requests must still be more than usual |

**Tests.** `a_breaker_that_closes_again_within_each_step_leads_to_its_callee`, `a_callee_that_its_callers_leave_one_after_the_other_may_be_gone`, `the_slow_requests_that_there_always_are_do_not_make_one_pause_recur`.

The same tester found K587 and K588.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A dead consumer that had worked every 15 s kept the all-clear | Rounds with no idle step between them counted as one | A round is what it made up for, with its last step's messages | `rounds_that_fill_every_step_are_not_taken_for_one` |
| A mild slowdown's incident ended minutes late | A tiny share of stalls had to be proven gone | That share is kept only if stalls can hold most of the added time | `a_few_stalls_beside_a_mild_slowdown_do_not_prolong_it` |
| That consumer's incident ended while it was dead | The looks that follow an incident skip its time, and so the missed rounds | They allow for no rest | `that_of_a_consumer_on_a_timer_lasts_until_it_is_back` |

**Left.** K586's fix is not enough. In the tester's case 13, 9, 17 and 0 of 30 overviews still lose the all-clear with four seeds, and with the first seed 13 did before.
[A second fix](K586-one-pause-beside-a-rare-tail.md) followed.
