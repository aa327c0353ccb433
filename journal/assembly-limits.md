# The wrong answers that remain in assembly

This is the state of `f070e7d`. [Declared coverage](coverage.md) supersedes it.

A trace must be final in 10 s and never change, and 99% of prompt agents' requests must be complete. Where two worlds give a cluster the same input until
the deadline, one whole and one damaged, it is wrong in one of them. Most limits in [docs/assembly.md](../docs/internals/assembly.md#limits) are such pairs. The others have a fix that
was not built, and say so. Each test is expected to fail, and its name begins with `known_issue_`.

## Damaged traces that pass as complete

| Case | Why it remains | Test |
| --- | --- | --- |
| A call was lost and its agent counted nothing | The records are those of a request that made one call fewer | `one_unreported_call_to_a_database_is_missed` |
| A callee was lost likewise, behind a partly monitored address | They are those of a call to the replica with no agent | `an_unreported_loss_behind_a_partly_monitored_address_is_noticed` |
| A host before its first contact | They are those of a host with no agent. Only a list of hosts from the operator could tell | `a_call_to_a_host_before_its_first_contact_is_not_unobserved` |
| A call in a lossy batch that such requests had never made | They are those of all the others. Marking every request of a lossy batch [was tried](bugs/K9-damaged-traces-pass-as-complete.md), and leaves under 99% complete | `the_first_call_of_its_kind_in_a_lossy_batch_is_missed` |
| A host that is over 7 s behind is put behind a proven address | Until it is heard again, they are those of a call to the database while some agent is dead. Marking these would let one dead agent mark every trace with a new connection | `a_silent_host_that_is_put_behind_a_proven_address_is_not_missed` |
| A silent host's first call through a new NAT to a public service | The same, for every user's request | `a_silent_hosts_first_call_from_a_new_nat_address_is_not_taken_for_a_users` |
| A host that is silent for over 2 minutes comes back with a callee | It cannot be told from a dead one, which would mark new connections until it is retired | `a_host_that_is_silent_for_minutes_is_not_missed_behind_a_virtual_ip` |
| Batches with no anchor, from before a restart, of a host that is not known to have had one | The monotonic times that would date them went with the process. Only a guess is left | `a_new_hosts_spans_wait_for_its_first_anchor` |

## Whole traces that are marked

| Case | Why it remains | Test |
| --- | --- | --- |
| `agent_dropped` on a request that lost nothing | An agent knows that it lost packets, and not whose | `a_request_that_lost_nothing_in_a_lossy_batch_is_complete` |
| `peer_unproven` while an agent is late | The late host may hold the other side. Excusing it was [K2](bugs/K2-virtual-ip-hides-callee.md) | `a_call_to_a_new_database_is_complete_while_another_agent_is_late` |
| `caller_missing` names the other host that claims the address of one that has been silent for 2 minutes | They are those of a dead host whose address was reused, which would be blamed until it is retired | `nor_is_that_of_one_that_is_silent_for_minutes` |
| `caller_missing` through a NAT, before the caller's first contact | They are those of a call that a known host lost | `a_call_through_a_nat_before_its_hosts_first_contact_is_not_denied` |
| `callee_missing` on the first misses at a partly monitored address | They look like the first unreported losses at a fully monitored one | `the_first_calls_to_a_partly_monitored_address_are_complete` |
| `peer_unproven` for an agent that died just as all nodes restarted | A checkpoint says how far a host had come only if it was silent by then. Saying it of all would rule hosts out before their spans are linked again, which risks a false `complete`. Not built | `a_new_process_does_not_doubt_a_host_that_died_later_than_the_call` |

## Where the promises end

No row of that table in [docs/guarantees.md](../docs/reference/guarantees.md#where-the-promises-end) is a wrong answer of assembly. Traces that an outage, a backlog or a greedy host makes late or splits
are marked. A trace that is sealed just before all nodes stop was final in time, and no system can be read while all of it is down.
