# K623: beside namesakes, traces were falsely complete or denied stored calls

**Found by** six of 100 new seeds from 50700000.

| Seeds | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 50700016, 50700022 | 86 and 11 complete traces lacked their callers | A machine had only greeted, and its first batch was 5 s late. The next batch of another took its address away | An address that its host lost within a second of claiming it is waited for and doubted, for 2 minutes |
| 50700076, 50700079 | 4 and 2 complete traces lacked a side | A restarted node knew neither the virtual IP nor the silent machine's services | Its host's services are kept and told like a silent host's. Its hole also casts doubt on any new address for spans from before the view |
| 50700007, 50700076 | 6 and 7 callees said `caller_missing` | Their calls were let go at once in the hole, and a drain moved their sectors before their deadlines | Such a callee says `caller_apart` |
| 50700034 | 2 did | The hole was dated by another machine's clock, 80 ms off | It gets the margin that other holes have |

**Tests.** Those with `namesake` in their names, in `assemble/tests/assemble/latecomers.rs`.

**Tried.** Letting that hole cast doubt on every front and new address marked far more of the prompt requests: 265 for 127, 252 for 2, and 135 for none. The narrower rule marks 127, 2 and none.

**Left.** A namesake that has only greeted is not missed behind a NAT or a virtual IP, like a host before its first contact. Seed 50700016 still has 9 such traces: `known_issue_a_clashing_agent_that_has_only_greeted_is_missed_behind_a_virtual_ip`.
