# K20: emptied founders founded a second cluster

**Found by** an independent tester (a model).

**How it showed.** After a restore, an override or the replacement of their zone, two clusters acknowledged spans.

**Cause.** Only a call from a member told an empty founder that a cluster exists, nobody called abandoned addresses, and founders did not wait for a call.

**Fix.** `init` lists every later node in the first founder's file, and that founds only if all of them say that they are new. The leader keeps calling absent founders, and the first listens for 1.2 s. A one-time mark, with an order `cluster found` for copied files, was built too (`4b264a4`). It closes the case that is left, but adds a step to every documented first start, and a founder that restarts before the others are up has used its mark.

**What the fix broke.** An independent tester (a model) found that once the list named a node that never started, a restart of a two-node cluster waited for it. A log with commands and more than one voter now proves that the founding is over (`a_restart_does_not_wait_for_a_node_that_was_named_and_never_started`).

**Test.** `founders_that_return_empty_*`, and `the_first_founder_is_given_every_later_node_to_ask_and_keeps_its_other_settings`.

**Cost and limits.** A first start takes 1.2 s longer, and waits for all nodes that `init` knows. With an old `node-1.toml` and no member able to call, a second cluster is still founded: `known_issue_emptied_founders_with_their_first_files_found_again_while_cut_off`.
