# K20: emptied founders founded a second cluster

**Found by** an independent tester (a model).

**How it showed.** After a restore, an override or the replacement of their zone, two clusters acknowledged spans.

**Cause.** Only a call from a member told an empty founder that a cluster exists, nobody called abandoned addresses, and founders did not wait for a call.

**Fix.** `init` lists every later node in the first founder's file, and that founds only if all of them say that they are new. The leader keeps calling absent founders, and the first listens for 1.2 s. A one-time mark was weighed: in the files it is copied again to a new machine, and in the data folder it adds a step to the first start, as an order to found does.

**Test.** `founders_that_return_empty_*`, and `the_first_founder_is_given_every_later_node_to_ask_and_keeps_its_other_settings`.

**Cost and limits.** A first start takes 1.2 s longer, and waits for all nodes that `init` knows. With an old `node-1.toml` and no member able to call, a second cluster is still founded: `known_issue_emptied_founders_with_their_first_files_found_again_while_cut_off`.
