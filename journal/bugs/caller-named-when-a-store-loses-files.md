# Traces surely name the caller when a store begins to lose files

- **Found by:** an independent tester (a model). Half of it came with [the fix for usual 404s](callee-named-for-a-usual-404.md).
- **How it showed:** 3% of look-ups had always got a harmless 404. The store then lost 4% of its files, and the caller answered those with 500. 132 of 141 failed traces named the caller at 0.9 or more. With 8% harmless ones, all did, whatever the rise.
- **Cause:** a rejection was usual until it had tripled, or for good once 5% of good requests got it, and a usual one left the caller's confidence whole.
- **Fix:** `rejections.rs` keeps a long mean of the pace at which it was harmless. At 1.5 times that pace it is a rival, which halves the caller's confidence.
- **Tried:** nothing else. Naming the callee at such a rise would bring back the earlier bug, since 16 gaps give a pace only roughly.
- **Cost:** a caller that really is at fault is hedged now and then by chance, and while its route's share of the traffic has grown by half.
- **Still open:** a smaller rise, and the first few failures of a larger one. Nothing in a record tells a lost file's 404 from a harmless one.
- **Test:** `a_usual_rejection_that_has_become_more_common_is_the_callers_rival` in `crates/3-serve/api/tests/api/hedges.rs`, seen to fail first. `known_issue_a_few_lost_files_among_many_harmless_rejections_do_not_name_the_caller` shows the rest.
