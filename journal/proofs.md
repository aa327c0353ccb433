# Sure, over and all clear each need a proof

**The problem.** Each was what remained when no detector objected, and each mend added a detector for one more scene.
In 1,000 drawn scenes, 12 had a sure headline that gave a callee its caller's failures ([K720](bugs/K720-callee-takes-its-callers-failures.md)), and 2 of 908 incidents ended while a fifth of their fault went on ([K723](bugs/K722-breaches-of-later-scenes.md)).
On real processes a healthy caller with a breaker got an incident in 6 of 11 runs ([K752](bugs/K752-a-quick-breaker-accuses-its-caller.md)).

## Culprits

| Option | Result |
| --- | --- |
| Hedge where half of the missing calls went missing while the edge was well | It cleared 4 of 11 scenes and hedged both plain breakers. Undone |
| Read a sample of the harmed traces, and claim those that hold the culprit's span | Not enough for failures: a request that timed out seldom has its callee's span in its own trace. Samples now judge only retries, users' transfers and unproven ends |
| Hedge whenever a callee's calls fell | It would hedge every service that fails before it calls. [Taken in the end](#the-fallback) |
| **Ask each move of blame for one of [four proofs](../docs/internals/blame.md#what-makes-a-culprit-sure), from the roll-ups' counts** | Chosen |

A breaker that still lets good answers through leaves the records of a faulty caller beside a troubled callee. The first option was undone for hedging it. That is now accepted, and four scripted scenes changed from sure to hedged.

**A wrong guess.** Five good answers after a callee's last failure seemed to clear it. But a breaker stays open for a while, and its trials succeed: in seed 700331 the healthy caller was surely named, and got an incident.
The good answers must now come two steps later.

## Ends and the all-clear

An incident could leave all its figures to another's fault, and an empty list counted as back ([K753](bugs/K753-a-hang-ends-anothers-incident.md)). Its culprit's own figures now always stay.
"Back" meant under a tenth of the harm, which of an outage is an incident by itself. It now needs an upper bound of 3% of requests, and 30 s with under one more failure in 10 s. A rare route cannot give that, so its incident ends as no longer seen, and says how much may be left.

The all-clear needs a bound too, but only where a share has doubled ([K263](bugs/K263-gaps-between-thresholds.md)). Otherwise no thin route could ever be calm.

## Incidents that the worst day did not have

The test of change takes each failed request for a chance of its own. A fleet of copies fails in bursts, so failures of under 1% of requests now count by their bursts.
That cause is from reading, and a scripted scene shows it. The benchmark now fails on a false incident, but the worst day has not been run with this change.

## Evidence

Seeds from 100,000 add breakers, dead caches, failing instances and faint rests, so their figures are not comparable with [earlier ranges](incident-memory.md).

| 570 new scenes from seed 700000, before the mend for late breakers | |
| --- | --- |
| Sure and wrong | 2 overviews and 1 incident, all in seed 700331 |
| Sure of another's failures | 0 |
| Calm during harm | 0 of 11,126 |
| Healthy and calm | 4,836 of 4,848 |
| Sure during harm | 71.6%, where the narrower scenes had 87% before the proofs |
| Incidents that were sure within 20 s | 55% of 564 |
| Late ends | 0 |
| Early ends | 2 |

With that mend, 640 further scenes from seed 800000 had no calm overview during harm and no late end. But six scenes of the two ranges still had a breach.

## The second attempt

The guess was one cause: a breaker that is still open. There were five, and two more turned up.

| Seeds | Breach | Cause, traced | Change |
| --- | --- | --- | --- |
| 800627 | The healthy caller was surely named | Requests failed at its first callee, so the second had no calls for a minute, and the baseline lay in that gap. The second's breaker then held them back with no failed call on record | Calls are held against any earlier time. If they fell and any callee was in trouble since, the caller is hedged |
| 800329 | The same, in an incident | After an incident that is no longer seen, the search skips its time, and so skipped the stalls that had opened the breaker | Wherever steps are skipped, fallen calls hedge the caller |
| 800329 | With that alone, a second incident came over a minute after the harm | The first had left its entry's failures to the hedged caller, and so ended too soon | Harm that only an entry shows is left only to a clear culprit |
| 700019 | An early end | A mean time counted as back after 31 requests, of which none met the 8% that hung | It takes 100, like a share |
| 700465, 800504 | An all-clear beside 1.5 and 3% of refused calls | Retries got past them, and failed calls counted only from a tenth of the harm | Any rise counts. It then ends after a minute, as no longer seen |
| 800331 | An all-clear beside 3% of hangs | Luck: 1 of 214 in 25 s, which bounds them at 0.24 a second where there were 0.3 | 30 s, and a bound of 0.1 a second |
| 911326, of 350 with those changes | The healthy caller was surely named | Its breaker closed 4 s into the period. Those failures were counted, but judged by the period's whole steps, which lack no call | They are judged with the step that holds most of them |
| Scripted | A caller surely "floods" when its breaker closes | The breaker had been open for the whole baseline | Calls that follow a time with only failed trials are no flood |

Drawn breakers had been made to wait for some ten calls, which was easier than real ones are. From seed 900000 one harmed call is enough.

## The fallback

Those changes hedged fallen calls only beside some trouble or a skipped time. 330 more scenes from seed 931000 then had four breaches, so the condition went: fallen calls always hedge their caller.

| Seed | Cause | Change |
| --- | --- | --- |
| 931181 | Calls were held back 0.3 s after the callee began to hang, before any was overdue. No sign could exist yet | The hedge needs no sign |
| 931139 | By reading: traces named a failed optional call, and the requests had failed at the next callee's breaker | A troubled sibling that lost as many calls is a rival |
| 931082 | By reading: among few requests, a caller's own 40% of failures passed for its need of a dead cache | That proof allows for chance |
| 931126 | By reading: a callee's refusals were given its caller's, though a refused request makes no call | Refusals need one of the other proofs |

**The cost.** A service that fails before it calls is never named surely, and pages at least 4 s later. Beside another incident that still rages, it gets none of its own. Two scripted scenes changed from sure to hedged.

650 scenes from seed 941000 had two more, both in the first 3 s of a hang (941063, 941376). The fall of the calls was still within chance, so one that matches the failures now counts too.

| 1,220 new scenes from seed 950000, with all of that | |
| --- | --- |
| Early ends, and calm overviews during harm | 0 |
| Late ends | 2 of 1,076 incidents |
| Healthy and calm | 10,630 of 10,656 |
| Sure during harm | 58%, where other seeds had 72% before the fallback |
| Incidents that ended within 40 s of their harm | 19% |
| Scenes with a sure wrong overview or incident | 4 |

The recorded shop keeps its 16 headlines, of which one is hedged as before.

## Two faults at once

Those four scenes had two faults each. In three, the verdict took a trace's first failure at its word, though a trace names one place and its request had met two. The fourth was chance.

| Seed | Cause, traced | Change |
| --- | --- | --- |
| 950194 | An optional callee refused while its caller failed 60% by itself. Both eased together, and the good calls from after that served as the control | A failed call is held against the good calls of its own step |
| 950334 | An optional callee failed in requests that then failed at the next one's breaker. It was hedged, but with the doubt that only means "others have harm too", which an incident beside another passes over | That rival has a doubt of its own, and so has a twin that fails as often |
| 950476 | Retries got past most of a callee's errors, so traces passed over those whose retry failed too, and ended at the caller. The baseline had as many, so there was no lead | Failures that hold failed calls are never surely the caller's own, whatever the baseline. This is the fallback for retried calls |
| 950505 | Steady errors of 0.4% came to 15 in 1,128 after 8 in 3,766. The faults played no part | A faint rise of errors that were always there is sure only from five standard deviations |

So one rule in `inquiry/control.rs` replaces the checks for survived calls and for a troubled sibling, and holds on every edge up to the entry: a failed call needs a control, or else nothing else wrong with its caller.

**What failed.** Asking only that such requests fail twice as often hedged a needed callee beside another that refused half of its calls. So it also counts that none survives where half should have. Leaving out the outer steps for that left too little in an incident's first 20 s; neighbouring steps must now agree instead.

2,150 further scenes from seeds 960000 and 970000, on two builds along the way, had two more breaches:

| Seed | Cause | Change |
| --- | --- | --- |
| 970500 | Requests that hung and then failed passed for retries, since the call *to* their service had failed | That call does not count, and it takes three slow traces |
| 970926 | An all-clear for a period with 17 slow requests of a rare route. The two good minutes after them diluted their share | Their bout ends with the last of them |

| Fresh scenes | 1,940 from seeds 980000 and 982000, with those changes | 1,350 from 990000 and 992000, with the mend for floods too |
| --- | --- | --- |
| With a sure wrong overview or incident | 2 | 1 |
| With a calm overview during harm | 1 | 0 |
| With an early end, and with a late one | 2 and 1 | 0 and 3 |
| Healthy and calm | 99.6% | 99.3% |
| Sure during harm | 58% | 58% |

| Seed | Cause | Change |
| --- | --- | --- |
| 980507, 982231 | A caller surely "flooded": the baseline held a breaker's gap, and what had opened it was out of view | Calls that are no more than long before such a gap are no flood |
| 990224 | Two callers broke in the same second, and their common callee had surely "stopped serving" | That is hedged if the caller's other calls are missing too |
| 980210 | An all-clear beside a rare route's slow instance and a few hangs. Not traced | None |
| 980064, 982293 | An incident ended while 3 to 4% of slow requests went on, beside another fault. Not traced | None |

All six failed before these changes too. **So the aim is still missed:** about one scene in 1,000 finds a sure answer that the rule does not cover, since the rule is about failed calls, and these were about time and missing calls. No fresh scenes were run after the last mend.

**The cost.** On the same 550 scenes, the rule's first form left 59% of overviews during harm sure, as before, and as many healthy ones calm. The recorded shop kept its 16 headlines and its one hedge under the second form. Of two faults on the same requests, one is hedged and gets no incident of its own while the other fails nearly all of them. A retried callee that also fails can hedge its caller's own errors.

**What no record tells.** An optional callee that fails every call, just while its caller fails every request after calling it, looks like a needed one and is surely named.

## The fallback beside a second fault

Every proof that does not rest on the harmed traces takes the harm to have one cause. So such a culprit is now hedged while another service surely has a fault on the same route. The other breaches were traced, and only one had to do with a second fault.

| Seed | Cause, traced | Change |
| --- | --- | --- |
| 1200263 | A slow caller held its requests before it made its calls. Its callee refused a fifth of the few that came, and passed for down and needed | The fallback |
| 980210 | One request hung for 12 s, and the slow ones after it passed for its queue | Each separate pause counts as a request outside the largest |
| 982293 | 3% of requests took 150 ms longer. The incident kept the stalls from 262 ms, and they took 240 | While a culprit's own time is raised, every bucket of the tail is held against the time before |
| 980064 | Luck: a rest of 4% paused for 32 s | After a rest that accused nobody, the end takes a minute |
| 1201808 | One fault. A breaker kept requests from an optional callee, and the entry's good figures spoke for it | No all-clear until the culprit's own figures have shown something |

| 2,000 scenes from seed | Build | Sure and wrong | Calm during harm | Early ends | Late ends | Healthy and calm | Sure during harm |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1200000 | Before | 1 | 0 | 1 | 2 | 19,432 of 19,536 | 22,922 of 39,470 |
| 1200000, not fresh | The first four changes | 0 | 0 | 1 | 2 | 19,432 of 19,536 | 22,851 of 39,470 |
| 1300000 | The same | 0 | 0 | 0 | 2 | 17,803 of 17,856 | 22,709 of 39,648 |
| 1400000 | The same | 0 | 0 | 0 | 3 | 19,312 of 19,392 | 22,916 of 38,859 |
| 1500000 | All five | 1 scene | 0 | 0 | 1 | 18,042 of 18,144 | 22,614 of 39,662 |
| 1600000 | The same | 0 | 0 | 0 | 2 | 19,837 of 19,920 | 22,533 of 38,730 |

**The cost** is 71 sure overviews, or 0.3% of them. Incidents that end within 40 s of their harm fell from 286 to 255 of 1,739. The recorded shop keeps its 16 headlines and its one hedge; its 42 live incidents were not staged again.

On a live `production`, a slow database with 99% of the failures was then hedged for a service with almost none. So a slow culprit, like any whose trouble passes through the rival, stays sure unless that has a twentieth of its harm.

**What still fails.** The test also forbids late ends, so none of these runs passed it. In the three that were traced, the other fault kept harming the incident's entry, and left the records of an open breaker. Ending those would take the guess that the fallback refuses.
In seed 1500462 the only faulty service is surely named for the 9 to 23 ms that retries of its errors add. That is true, but the judge takes under 100 ms for no harm, and lets such a fault be named only for its failed calls. The judge was kept: retries of under 100 ms each now withhold the all-clear, and name nobody for their time.
And 8,000 scenes bound the rate of the other wrong answers only at about 1 in 2,700.

## Reviews of the changed tests

Each was made by a model that had not written the change, by reading the diffs.

| Change | Verdict |
| --- | --- |
| Four scenes with a breaker or a queue went from sure to hedged, and a rare route's incident ends as no longer seen | The accepted cost of the proofs |
| `calls_that_only_stop_…` and `an_outage_that_requests_survive_…` hedge a service that fails before it calls | The fallback's cost, and not loosened: both still ask for the exact name, and keep a sure case. In the first, health checks that go on no longer make a difference |
| Drawn breakers waited for some ten calls | Easier, and undone from seed 900000 |
| From that seed they open after one harmed call | Stricter, and earlier seeds draw the same scenes. They still follow the fault's true share, not the calls that they saw |
| Releases' tests were given process ages, and two answers were reworded | Accepted; `denials.rs` has the case without ages |
| Four tests of denied ids gave way to a drawn one | Their denials are covered. Weaker in one point: the answer no longer names the host |
| Two browser tests expect an unknown key, and 99.9% for ">99.9%" | Accepted |
| The live browser test let a label cost one failure for each call with no request | Loose, and it still failed once under load, by one failure. It now asks for the exact count that the export gives. That replacement has had no review |
| Keys in two of capture's tests, the store's `Spared`, one release's input, and the body of the test that replaced a known issue of thinning | Not read |
