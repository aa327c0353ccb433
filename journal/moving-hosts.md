# A move changes no answer

**Problem.** After hosts changed nodes in an incident, 0.7 to 18% of failures named the wrong service, and some of those were rated sure (K931). That showed in 4 of 8 runs of `production` on three nodes,
and never on one. Each bad run had restored matchers, and had run the second matcher that found [parted calls'](parted-calls.md) causes again.

**Wrong guess.** Those two were the suspects, so the plan was to store every decided link with each commit. The cause was in the join.

**Cause.** A request that takes long is announced with no end. Its end came only with its fragment, or with the next list of all open spans. An heir is seconds behind, so the join then had
a failed call, and a callee that still seemed open long after. It took that callee to have outlived the call, and sealed the trace without it and with no mark. The call passed for the first failure.
A call that had succeeded was already exempt, so only failures showed it.

| Change | Why |
| --- | --- |
| A call that was answered waits for its callee, also if the answer was an error. Only one that its caller left may be outlived | The fix |
| A linker tells an announced request's end at once | Otherwise a request that it holds seems open up to its host's progress |
| The causes of detached calls go into the owner's next receipt, and the second matcher is deleted | That matcher took up to 3.7 µs a span on an heir, which made it later still |
| The flow engine's model is saved while it leads | The search led again after a move, until a new flow had won in the middle of the incident |

**Not built:** storing every link, so that an heir matches only the last second. An heir already leaves sealed spans out, and the answers are right without it. It would shorten a takeover, at about 4 bytes a call.

## Measured

`POOL=3 scripts/bench-pinned 3 2 production --probes --scale 0.03 --seconds 40 --incident 18..40 --after 15 --sample 0.02`, on four cores of a busy machine. The nodes were overloaded, so every run failed
the benchmark's limits on time. The new build was a test build, with assertions, so its times do not compare. No move was forced, and none was counted.

| Build | Sampled first failures with the right service | Sure ones that are right | All failures that can have begun where searches say |
| --- | --- | --- | --- |
| `0bafb08d` | 282 of 297 | 247 of 261 | 14,457 of 14,819 |
| With these changes | 291 of 291 | 243 of 243 | 14,819 of 14,819 |
| The same again | 286 of 286 | 229 of 229 | 14,819 of 14,819 |

The changes were not measured one by one.

Then with forced moves: `--scale 0.02`, five seeds, and `DRAIN=16..40`, which drained a node every 3 s and moved about 30 of the 48 hosts each time. The machine was too busy for the limits on time, also with one node.

| Seed | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Failures | 7,410 | 7,693 | 7,582 | 7,345 | 7,554 |
| That cannot have begun where searches say, on one node | 0 | 0 | 2 | 1 | 2 |
| The same on three, with moves | 0 | 0 | 2 | 1 | 2 |

Of the samples with moves, all 3,570 sure first failures were right. Four unsure ones of 3,917 named the wrong service, against none of 3,766 in other samples on one node.

## Formats

No form here needs a feature level. A receipt's section may now end in tagged parts, and saved models in the flows' with a version of their own. `0bafb08d` reads both up to where it knows them, and skips the rest.
A receipt that has only causes is a commit with no segment. Most of a flow's model is tables of counts, which are saved in a byte each, to within 6%.

## Tests

`first_failures_are_as_right_as_on_one_node_while_hosts_move` moves a third of the hosts every 3 s of an incident, with starved linkers. Beside it are `nor_is_a_failed_call_sealed_without_it`,
`a_call_that_was_answered_with_an_error_waits_for_a_callee_whose_end_is_held_up`, `the_end_of_an_announced_request_is_told_at_once_though_it_is_held` and `a_flow_that_leads_moves_with_its_plans`.

## What the rolling upgrade then showed

Its traces were rated 10.05 points wrong, against a limit of 10, and 4.5 with no restart.

| Guess | Result |
| --- | --- |
| Each move makes a process young again, so save its methods' counts | Kept, but only 9.1 to 9.4 |
| The saved flow model is damaged | Wrong |
| After a move a young flow challenges, and takes a quiet process by its knowledge of waits | The cause. It took an optional call for background work, and kept that plan: two instances lost all such calls for good |

The same happened from a cold start, in two of four seeds of such a process, which then had 41 and 45% of their links. A flow that is far behind a sure search now takes no lead that way. Of 28 runs with and without moves, 27 then had 98% or more, and one 89%.
