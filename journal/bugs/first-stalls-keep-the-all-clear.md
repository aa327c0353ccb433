# The first pauses of a process keep the all-clear

- **Found by:** independent testers (models), in what [the fix for slow tails](all-clear-over-a-slow-tail.md) left.
- **How it showed:** `calm` 30 s after garbage collections began to stop a service every few seconds.
- **Cause:** it took four stalls in three steps of 10 s, and 5% of the answers unless each took over 1.05 s, which a pause of one second never gives.
- **Fix:** the stalled requests' traces are looked up, so pauses are told apart by their times: three that are 5 s apart, or two of over a second that are 10 s apart. Over half a second, 1.5% of the answers
  will do, and so will three stalls if none came near that in a history seven times as long. One pause across the edge of two long steps no longer counts as two.
- **Tried:** generated records, 20 new seeds. The table has the runs that were still `calm` 20, 30, 40 and 60 s after the onset.

  | | before | after |
  | --- | --- | --- |
  | pauses of 1 s every 8 s, at 2 requests a second | 2, 1, 1, 0 | 1, 1, 0, 0 |
  | pauses of 0.7 s every 6 s, at 5 a second | 2, 1, 0, 0 | 1, 1, 0, 0 |
  | 4% take 1.2 s, at 4.5 a second | 4, 1, 1, 1 | 0, 0, 0, 0 |
  | 3% take 5 s in place of 0.3 s, at 3 a second | 13, 11, 7, 2 | 9, 5, 3, 0 |

- **Cost:** up to three searches for each of twelve candidates, while an entry has had a pause. Of 460 looks at a route with random pauses of 1.5 s every 5 minutes, 35 are not `calm`, where 25 were not.
  With pauses of 0.6 s every 2 minutes it is 4 against 2. Seven other routes, with heavy tails, rare slow answers or lone pauses, are as they were: 60 of 3,220, of which 51 follow one pause of 3 s.
- **Left:** two stalls, or more within 10 s, cannot be told from chance or from one pause. `known_issue_two_separate_stalls_get_no_all_clear` is expected to fail.
- **Test:** `three_separate_stalls_get_no_all_clear_unless_there_were_such_before` in `crates/3-serve/api/tests/api/all_clear.rs`, seen to fail first.
