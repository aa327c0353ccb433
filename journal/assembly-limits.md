# The wrong answers that remain in assembly

A trace must be final in 10 s and never change, and 99% of prompt agents' requests must be complete. Where two worlds give a cluster the same input until
the deadline, one whole and one damaged, it is wrong in one of them. Most limits in [docs/assembly.md](../docs/assembly.md#limits) are such pairs. The others have a fix that
was not built, and say so. Each test is expected to fail, and its name begins with `known_issue_`.

## Damaged traces that pass as complete

| Case | Why it remains | Test |
| --- | --- | --- |
| A call was lost and its agent counted nothing | The records are those of a request that made one call fewer | `one_unreported_call_to_a_database_is_missed` |
| A callee was lost likewise, behind a partly monitored address | They are those of a call to the replica with no agent | `an_unreported_loss_behind_a_partly_monitored_address_is_noticed` |
| A host before its first contact | They are those of a host with no agent. Only a list of hosts from the operator could tell | `a_call_to_a_host_before_its_first_contact_is_not_unobserved` |
| A rare call in a lossy batch | They are those of the nine in ten that made none. Marking every request of a lossy batch is possible, and trades this for many more false marks | `a_rare_call_in_a_lossy_batch_is_missed` |
| An old host is put behind a proven address, and is slower than the caller | Up to the deadline this has a fix: every call to a database would wait for the slowest agent. Past it, one late agent would mark every such trace. Not built | `an_old_host_that_is_put_behind_a_proven_address_is_not_missed` |
| The first call from a new NAT address to a public service | The same, for every user's request | `the_first_call_from_a_new_nat_address_is_not_taken_for_a_users` |
| A host that is silent for over 2 minutes comes back with a callee | It cannot be told from a dead one, which would mark new connections until it is retired | `a_host_that_is_silent_for_minutes_is_not_missed_behind_a_virtual_ip` |
| Batches with no anchor, of a host that is not known to have had one | Waiting would stall any sender that never gives one. The agent would have to date its backlog when it ships it. Not built | `a_new_hosts_spans_wait_for_its_first_anchor` |

## Whole traces that are marked

| Case | Why it remains | Test |
| --- | --- | --- |
| `agent_dropped` on a request that lost nothing | An agent knows that it lost packets, and not whose | `a_request_that_lost_nothing_in_a_lossy_batch_is_complete` |
| `peer_unproven` while an agent is late | The late host may hold the other side. Excusing it was [K2](bugs/K2-virtual-ip-hides-callee.md) | `a_call_to_a_new_database_is_complete_while_another_agent_is_late` |
| `callee_missing` on the first misses at a partly monitored address | They look like the first unreported losses at a fully monitored one | `the_first_calls_to_a_partly_monitored_address_are_complete` |
| An outage of the nodes is put down to an agent | Assemblers are not told why a host has no progress. It needs a reason of its own. Not built | `no_reason_blames_a_prompt_agent` |
| So is another host's leaping clock | A stub does not say which clock timed it, so hosts are awaited up to the later reading. Not built | The same |
| `caller_missing` after a sector moves, and `calls_missing` after a skipped view | Sealed calls are not kept for the next seat. Not built | None |

## Where the promises end

No row of that table in [docs/guarantees.md](../docs/guarantees.md#where-the-promises-end) is a wrong answer of assembly. Traces that an outage, a backlog or a greedy host makes late or splits
are marked. A trace that is sealed just before all nodes stop was final in time, and no system can be read while all of it is down.
