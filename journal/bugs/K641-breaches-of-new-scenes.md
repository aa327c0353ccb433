# K641 to K643: breaches in new drawn scenes

**Found by** the scene generator.

| Id | Seed | How it showed | Cause | Fix |
| --- | --- | --- | --- | --- |
| K641 | 8031 | An optional callee whose errors harmed no request was surely where the failures began | Its call had the same method as the next callee's, and passed for that one's first attempt | A call that another service answered is no attempt, unless the last went to a service that good requests do not call |
| K642 | 8516 | Calm, though 29 requests of the period took 25 s | A fault no longer than its requests looks like one pause, and one pause was excused at any length | One that holds 15 requests for over 4 s is not |
| K642 | 8551 | `pay`'s incident ended while 1.5% of its requests hung | The incident was of `catalog`'s failures. One hang of `pay`, after calls had resumed, explained the 25 s without any | Slow or open calls explain no failures if calls had stopped while nothing was wrong with them (`stopped_while_well`) |
| K643 | 7064 | `stock` refused until 78 s, `catalog` failed by itself from 88 s, and `stock` was surely named until 220 s | Any refusal since the onset explained any missing calls. The refused connects that had ceased even counted as missing | Once calls go well again it is a hedge. It is nothing if they fall again with no failure, or are still missing after a minute (`unless_mended`) |

**A wrong guess.** Seed 8551 was listed as an end at half of the harm. The rule for ends was right.

**The judge** passed K643, since it accepts any service that has had a harmful fault. It now also forbids a sure headline that gives a service over twice the failures that its fault caused. That found [K720](K720-callee-takes-its-callers-failures.md).

**Tests.** Those of the four seeds, and `a_caller_that_fails_just_after_its_callees_outage_gets_its_own`, `an_optional_callees_errors_are_no_first_attempt_at_the_next_callee` and `the_end_of_a_short_bout_of_very_slow_requests_withholds_the_all_clear`.

**Cost.** While some of a caller's breakers have closed and others have not, the callee is named with a hedge. A caller that keeps off one shard for over a minute with no attempt, while its other calls go well, is itself named.

## K721: a caller's backoff got an incident

**Found by** the test of what K643's fix might harm. It showed without that fix too.

| A caller that stayed away after its callee's mend was surely blamed | Fix |
| --- | --- |
| For 13 s after refusals. An incident's look skips its own time, and the ordinary look was not asked after refusals, because of K643 | It is asked |
| If its instances came back one by one. Only a breaker that was open up to the last failing step was judged as of the callee's last failure | Steps in which some calls are still missing may lie between, and refusals count as failures unless requests got past them (seed 5953) |

**Test.** `a_caller_whose_instances_come_back_one_by_one_gets_none`.
