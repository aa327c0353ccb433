# Paging for certain harm, and clearing a callee

**The problem.** The [fallback](proofs.md#the-fallback) hedged every service that fails before it calls, and a hedge had to show in a step that began 4 s after it was first seen.
The simulated shop then paged 17 to 29 s after its onset, where 0.2.1 took 6.5 s. Its fault lasts 15 s, so in 3 of 15 phases of the 10 s steps no such step came, and nobody was paged at all.
No test had a hedged fault that short. The live shop had 11 hedges in 42 incidents, six of them of this kind.

## When a hedge pages

The wait tested whether harm goes on, which sure failures never had to. What a hedge doubts is mostly the name, and an incident keeps its service, since Alertmanager knows it by that label.
So the looks of 2,000 drawn scenes were logged, to see what an incident at the second look would have named.

| The gravest doubt | Named a faulty service | Named a healthy one | Median gain |
| --- | --- | --- | --- |
| Its calls to a callee have stopped | 192 | 2 | 12 s |
| The other end of the calls may be at fault | 120 | 0 | 10 s |
| Its callee is in trouble too | 9 | 8 | 6 to 12 s |
| Others have much of the harm | 6 | 1 | 6 s |

`production` agrees: its first look names a caller of the slow database, with both of the last two doubts, and the next names the database.

| Option | Verdict |
| --- | --- |
| Page any hedged failures at the second look | 11 wrong names, against 7 in all before, and `production`'s among them |
| At the third | Still 7 |
| Page with no service, and add it later | On paper: the alert's labels would change, so it would be routed twice |
| Page at once for the first two kinds, and leave the rest to the old rule | A short outage with one of the other doubts could still page nobody |
| **The same, and the rest after 8 s** | Chosen. That is about the old rule's mean, and no phase escapes it |

The harm is certain if an entry's share of failures is four times the usual, by five standard deviations. A party's own count would not do, since wrong links move failures between parties while users see no change.
Unproven ends, users who leave and a rise that may be chance are doubts of the harm itself, and wait as before.

## Clearing a callee

The fallback said that the lack of a sign clears no callee. But each way of holding calls back leaves a record, and the [scenes that forced it](proofs.md#the-second-attempt) only hid theirs.

| What holds calls back | What hid it | So the proof asks for |
| --- | --- | --- |
| A breaker | Its failed call lay before the baseline, or in skipped steps | No failed call to any callee in any recent step, no skipped step, and the onset in view |
| A bulkhead | Its calls were not overdue yet | Good answers, as quick as ever, in 5 s of a later step |
| A breaker for one method | | Good answers for each usual method |
| A withdrawn shard, by reasoning only | No call fails | The callee's instances still serve. That takes a read for each callee, so it is made only for a service whose failures have risen while none of its calls failed |
| Any of them | Lost records | No blind spot since the onset |

One steady error on any edge defeats it, so it will seldom hold for a busy service. Allowing the usual rate was not tried: a breaker can open on one call.

**Wrong guesses.** A later step was to hold only calls amid the failures, but an outage's last step holds some from after it. That will do only if the callee has an agent.
And the fallback was thought to cover every callee. A test for the proof showed that a caller was surely named if its callee's answers were unread, since that doubt was weighed first and only mentioned. It is now a hedge.

## Ends

If an outage's last one or two failures fell into a new step, that step was not hot, stayed in every later look, and passed for a rest. The incident was then "no longer seen" and never over. Looks now begin after it.

Eight late ends (K264) were traced. In one, requests that hung in another service counted as the culprit's, and now count where they wait. The others have no proof:

| Seeds | Why it goes on |
| --- | --- |
| 2300005, 2200771, 3100855 | The caller fails before it calls, as behind a breaker that is still open |
| 2201371, 2200042 | Requests hang in the culprit or on the way to it |
| 2301604 | The incident has no figure of its culprit's own, and another's faint rest harms its entry |
| 2100199 | Steady errors were few by chance before it |

## Two older wrong answers

New scenes found two more, which the earlier code gives too. Each was one overview, and no incident.

| Seeds | Cause, traced | Change |
| --- | --- | --- |
| 3200819, 3201064 | In a breaker's first 3 s, five or seven failures had no onset. With no baseline no call was missing, so the caller was sure by default | The fallback: new failures with no onset are never surely those of a service that calls others. Asking whether its calls fell would be noise among so few |
| 3301062, a healthy scene | Five requests of a route that takes 2 s were overdue at once. Four standard deviations bound no count whose mean is under one | A few that are no older than some always were get a hedge |

## A dead cache behind a breaker

In seed 3401536 (K941) an optional cache died, and 11 s later 16 of its caller's 19 requests failed by themselves. That passed for "down, and needed".
Only failed calls could show that requests did without a callee, and the breaker had left three. So 400 scenes of that kind were drawn, in which 80% of the requests fail from 5 to 14 s after the cache's death.

| Option | Scenes with a sure wrong answer |
| --- | --- |
| Before | 236 |
| Fewer survived calls will do, or a fall of calls in the last calm step | 97. Both faults often begin in one step |
| Count the good requests beyond the callee's good answers, in each step since the onset | 12, all in looks that follow an incident and skip those steps |
| **The same, and such a look gives no proof** | 0, and 0 in 600 new ones |

Those scenes now get only hedges. If no request goes well after its death, the records are those of a needed callee, and it is still sure.

## Evidence

| Scenes | Build | Sure and wrong | Calm during harm, early ends, wrong incidents | Late ends | Healthy and calm | Sure during harm |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 from 3100000 | Before | 0 | 0 | 1 of 1,731 | 18,804 of 18,864 | 58.7% |
| 2,000 from 3200000 | With the paging and the proof | 2 | 0 | 3 of 1,794 | 18,242 of 18,288 | 64.4% |
| 2,000 from 3300000 | And the fallback | 1 | 0 | 4 of 1,740 | 19,260 of 19,296 | 63.9% |
| 2,000 from 3400000 | And the hedge for open requests | 1 scene | 2 wrong incidents | 3 of 1,691 | 21,723 of 21,792 | 63.2% |
| 2,000 from 3500000 | And the 5% below, and the dead cache's fix | 0 | 0 | 1 of 1,777 | 19,110 of 19,152 | 64.0% |

In seed 3401640 steady errors of 0.4% rose by chance, and only the hedge that the proof removes had covered that. The proof now needs 5% of requests to fail.
The other wrong incident was the dead cache's. So late ends are no fewer, and about one scene in 2,000 has found a sure wrong answer.

The simulated shop's incident was declared after 6.2, 7.0 and 8.1 s. In 17 phases at a load average of about 150, Alertmanager paged after 5.6 to 10.8 s.
The shop's 11 hedged incidents were staged again. The proof makes three of the six that fail before they call sure, which would leave 8 hedges in 42, against an aim of 7. The other 31 were not staged again, and none was after the dead cache's fix.

The rest ran before the three last changes, in a test build on four cores at a load average of about 150.
With a node drained every 3 s of `production`'s incident, all 744 sampled first failures of five seeds named the right service, and each run had just the right incident. Four of them failed other limits of the benchmark, with linking up to 27 s behind.
Two had under 90% of their busy instances' links, and one of those two had on one node too. The worst day passed on four nodes at a scale of 0.02, with one incident, for `ledger-db`.
