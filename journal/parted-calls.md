# Calls that are parted from their requests

**Problem.** A call that outlives or follows its request is a trace of its own, which names its cause. So one of the two can be sealed while the other is still to be linked.
A model's review suspected that the express lane's skips then lose the cause. The fault judge could not show it, since it exempts such calls.

`linking/skip_tests.rs` takes one host through both lanes with its real matchers: ten requests a second, a slice, and two skips of 6 s. It found three faults, where the review had named one.
Each row's figures are with only that mend turned off. With all three, every call has its true cause.

| Fault | Calls without their cause | Mend |
| --- | --- | --- |
| A request is sealed, and its call ends in the skip | 8 calls of 0.4 s, and 60 of 3 s: all that were open | The express lane passes the causes that it found to the main lane |
| A late call comes after a skip, and its response within it | 23 at a lag of 0.7 s | The express lane defers the classes that either lane knows to have late calls, for 32 s beyond their lag |
| The main lane drops sealed responses before matching | Dozens, also for seconds after the last skip, since the class's tie was unlearned | Its matcher overhears them |

## Rejected

- **Give the main lane's matcher all sealed spans, and filter its output.** Each slice would be linked twice, and calls could go to requests that are final. Not built.
- **Defer the requests instead.** A skip is known 1.25 s ahead, and a slice's end not at all. Not built.
- **Defer every call of a class that has any late call.** This was the first form. It also caught half of the mails that the fault workload does not await, which cost 3% of a stretch's traces. Now a call that an engine linked stays, unless its class is mostly late.
- **Defer the classes that only echo the responses too.** Once every class had some echo, four scenes of a catch-up had too many late traces. With a belief of over a half, one still had 6 of 331. Now a fifth of a class's calls must be tied to responses.

## Not solved

A late call of a class that has fewer ties, or only an echo, can pass as background work just after a skip.

The causes that were found, and all that is known of late calls, are only in memory. So any change of a host's owner parts the calls that are under way, with or without a slice.
`known_issue_such_calls_keep_their_causes_when_their_host_changes_owner` has a new owner after the same slice:

| Calls | Say `parent_not_found` | Pass as sure background work, which is wrong |
| --- | --- | --- |
| Outlive their requests by 0.4 s; by 3 s | 12; 35 | 0; 55 |
| Follow the response by 0.03 s; 0.7 s; 2.5 s | 0 | 3; 12; 34 |

The checkpoint should hold the classes that have detached calls. A next owner could then mark those that it leaves alone in its first seconds.
