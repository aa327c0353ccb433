# K100: a tree drops its culprit on partial data

- **Found by:** an independent tester (a model).
- **How it showed:** With earlier traces out of reach, trees that had surely named `db` left the failure with `api`, and
  showed no doubt.
- **Cause:** The roll-ups behind a culprit were partial, and nobody looked.
- **Fix:** A culprit that was judged on partial roll-ups is not sure and says why, in trees and in the overview.
- **Test:** `a_tree_doubts_its_culprit_while_earlier_traces_are_out_of_reach` in
  `crates/3-serve/api/tests/api/out_of_reach.rs`.
- **Cost:** No verdict is sure while any of its roll-ups, distant samples included, is out of reach.
