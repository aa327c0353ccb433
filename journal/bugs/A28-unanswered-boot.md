# A28: a boot that no node answered is dated by the next boot's clock

**Found by** the fault simulation.

**How it shows.** A host boots in an outage, captures, and reboots with its clock set an hour ahead before any answer. The first boot's traces are dated an hour early, and so are marked `late`.

**No fix is possible.** Two truths leave the same spool, uptimes and answers:

| The first boot's clock | The machine was off for |
| --- | --- |
| Was right | A minute |
| Was an hour ahead, as the next one's is | An hour and a minute |

Only a call's other side could tell them apart, and a request may have none. Believing the first boot's clock instead would misdate every host whose clock is steadily wrong.

**Test.** `known_issue_such_a_boot_is_dated_rightly_though_its_clock_was_set_forward_before_the_next`.
