# The tests of losses and false completeness, run on `5aeb9ab`

**Problem.** A test shows that a fault is mended only if it fails without the mend. Five were first seen failing on later commits, or never run on old code.

**Method.** Each was copied into a checkout of `5aeb9ab`, with the checker's rule for complete traces. No shipped code was changed but for the panic that the last test injects. The checker took hosts' addresses
from the batches, since that simulator cannot list them. The write-off test found its pack in the old feed, and lost its check of the status's list of hosts. Seeds and limits were the same.

| test | on `5aeb9ab` |
| --- | --- |
| `writing_off_a_log_object_gives_up_only_its_own_spans` | Fails on its first seed: the blob held 1 span, and all 72 that were pending were written off |
| `the_hosts_of_dead_agents_are_still_known_after_the_nodes_restart` | Fails on seed 41: 235 times a complete trace takes a host with an agent for unmonitored |
| `agents_that_are_far_behind_from_their_start_are_known_from_their_first_contact` | Fails on seed 43: complete traces lack 7 stored callees and 5 stored callers, and take a known host for unmonitored 5 times |
| `a_host_that_floods_names_is_refused_alone_and_a_stored_batch_never` | Fails: one host gets 497,102 names in, and is refused only when the table is full for all |
| `a_panic_leaves_the_spans_in_hand_unmatched_and_later_ones_are_linked` | Fails: a panic in the matcher's 21st round leaves `InstanceLinker::advance`. The rest of the test cannot be written there, as nothing marks or counts such spans |

## Tests that the seats had dropped

| behaviour | now |
| --- | --- |
| a checkpoint of the first release opens; given-up calls are told again; a sealed span is not linked as an open one; an idle host goes dormant; a moved host regains its effort | tested again, in `pipeline` |
| hosts do not move again at once | tested again for the present rule, a weighing every 7 s. The pause of 3 minutes is gone |
| a seal cannot exceed what was stored | the catalog no longer knows that count. The books do, and are tested for it |
| every host gives up work when cores are too few; the dearest links go only when traces would be late | replaced by [one hurry for the whole node](worst-day.md), which is tested |
| streams' numbers, lost feeds, silent nodes, draining the last node, sets of ordinals | had been kept under other names |
