# Sure only in the worst case

## The problem

After [the process's record](track-record.md), 20 of 800 fresh drawn processes still had a band from 0.9 up with more errors than it admitted. Ten seconds of `production` had 5 to 19 such bands with values or probes,
and two real recordings had one each. Several attempts at ratings that are right both ways had failed. So the promise is now one-sided: from 0.9 up a rating is never too high, and it may be too low.

## What the errors had in common

Every rating of those runs was written out, and rules were tried on that record in a second each.

| Cause | Seen in | Rule |
| --- | --- | --- |
| A process's unexplained calls all belong to one method, which shows no sign and is rated highest | 5019, 5039, 9073 and most other seeds | Each method bears them all (`worst_case.rs`) |
| Requests leave while an engine still holds the calls that they lack | The first second of 9191 and 9941; retries in a storm, held for 8 s | Untaken calls count, beyond those that usually find a request |
| A class with lone calls has adopted more | 5050, 5115, 9205 | Its links bear twice their share |
| A request's call takes a tick's place | 5002, 9710, 22097 | A mixed class has no alibi |
| A value that several requests hold names the newest, and the engine follows it from its first round | Most bands of `production` | A class's values must once have named an older request (`values.rs`) |
| An observed rule breaks as a pool fills | One process of `production` | A value that contradicts it makes the link unsure |
| A loop's calls go wrong together | Four processes of `production` | Like calls bear one another's doubt |
| One call serves a batch, and the engine learns the wrong member | 22203, 9365 | Both requests are unsure (`riders.rs`) |

No link changes, and no rule lowers a rating below 0.85.

## What it costs

From `replay --bands`, cold start included. Each cell is before and after. `production` is 10 s at scale 0.02 with an incident, and `marrowgate` 12 s.

| Input | Over-rated bands | Links that are sure, % | Traces sure and exact, % | Links' error | Traces' error |
| --- | --- | --- | --- | --- | --- |
| `production`, probes | 12; 0 | 81; 69 | 72; 64 | 1.9; 4.2 | 3.6; 5.3 |
| `production`, values | 5; 0 | 75; 59 | 72; 63 | 2.0; 4.9 | 4.5; 6.7 |
| `marrowgate` | 0; 0 | 96; 92 | **46; 29** | 0.6; 1.9 | 5.1; 8.4 |
| `healthy` | 1; 0 | 78; 62 | 22; 14 | 0.8; 4.1 | 13.4; 14.4 |
| `slow-database` | 1; 0 | 82; 70 | 56; 51 | 0.9; 4.0 | 2.5; 1.7 |
| `dead-grpc-server` | 0; 0 | 84; 68 | 41; 32 | 1.7; 5.6 | 8.5; 9.7 |
| Real Java | | ; 97 | 93; 77 | ; 1.3 | 0.8; 4.4 |
| Real Go | | ; 91 | **; 40** | ; 2.6 | ; 9.6 |

Of the drawn processes' right requests, links and background calls, 61, 95 and 42% were sure. Now 49, 86 and 28% are. A capture that begins amid a crowd has hardly a sure request for its first seconds.

Three fresh seeds of `production`, with probes, with values and from timing, have no over-rated band. Of two last sets of 400 fresh drawn processes, one had none and the other had one, 25261.
There two requests of four calls traded all of them, at 0.95. The judge takes errors to come in pairs, so it counts that one event four times. Seed 22042 had 8 of 984 links wrong from 0.999, and was not traced.

## Tried in vain

| Option | Result |
| --- | --- |
| A request bears the added doubt of its links | Sure and exact traces fell from 41 to 3% on `dead-grpc-server`, and it mended nothing more |
| No sure link or request in a flagged process | 11 points of drawn links and up to 20 of real traces, for no band. Most over-rated processes were not flagged |
| Every class bears its lone calls once more for each link | `marrowgate` fell to 7%, since its jobs share their classes with requests. Now only classes that also come late do |
| Every untaken call counts | Real Java fell from 93 to 37%. A crowd always has some |
| Only those beyond their recent mean count | Java kept 92% and Go 68%, but the mean rose with the losses, and four drawn processes and a storm were over-rated again |
| A cap in place of added doubt | The band from 0.9 stayed over-rated in three drawn processes |
| Spreading the calls over all methods | Seven drawn processes stayed over-rated |

## Two recordings that still looked over-rated

**The starved shop** had 8 sure traces, at 0.90 to 0.93, and each lacked a call. All were product pages from the second and a half in which starvation sets in.
Other methods then take a third of the pages' pipelined `MGET`s. No call is left over, and a page without one is a usual shape, so the bound was late.
They are gone since processes with values start with the flow. The pages lose as many calls, but are held at 0.85 in time: 104 traces are sure, and all are exact.
The recording was also begun at 20 later spans, and the scorer found all of those runs' 386 sure traces exact. So no rule was added, as none had a case to be judged on.
Unsure traces were up to 9 points too high in those runs. The check now holds this recording, and two of the later starts, to the common bound on sure traces.

**`slow-database`** has 961 inexact traces among 10,986 sure ones, by `score`. In 785 the stored tree is right. Its call to `orders` timed out in the backlog,
and `orders` served it up to 14 s later, as another trace with wrong links. None of those later traces is sure. The scorer judges a true root with all that it caused.
By their own spans the stored traces are:

| Rated from | Traces | Inexact | Admitted |
| --- | --- | --- | --- |
| 0.9 | 945 | 68 | 67 |
| 0.95 | 851 | 50 | 33 |
| 0.97 | 4,321 | 50 | 69 |
| 0.99 | 1,383 | 8 | 12 |
| 0.999 | 3,486 | 0 | 1 |

Nearly all are trades between two requests, so the second row is 25 events against 17, which chance allows.
But the tree that a user reads shows the later trace in place, and gave the first one's confidence. That was a wrong claim, and the tree now multiplies them.
Doubting every trace with a timeout when it is sealed was not tried. It would make right trees unsure in every incident.

## The checks

`bench` bounds the whole calibration error, too high or too low, as it always did. `.ci/checks/accuracy` also bounds the part that is too high, more tightly than it bounded the whole before.
The check also bounds each case's whole error: as before where that still holds, and else at a point over today's. Doubt of everything fails those bounds, and the floors on what is sure.

## Three later seeds

3 of 1,500 fresh drawn processes had requests rated too high. None left strays that the bounds counted.

| Seeds | What happened | Bound |
|---|---|---|
| 71047, 71316 | Requests adopted another's call as a repeat of their own. They were unsure, but those that lacked it were sure | Each method and count of calls bears all such surplus calls. At the adopter's own doubt 71316 stayed, so it counts three times |
| 71770 | Probes missed a call between two rare pauses, and a job makes the same call | A request is unsure if it pauses three times as long as its method's mean, and a lone call lies in a pause |

Of the right requests, links and background calls of seeds 0 to 59, 49, 88 and 25% are now sure. Of 600 fresh seeds, 72549 is still rated too high, so the rate has not been shown to fall.

Not landed: with both bounds, `marrowgate`'s sure and exact traces are 8.5%, under the accuracy check's floor of 20. Which bound costs that was not measured. The likely one is the rare pause, since its jobs share their classes with requests. Next, try it only for requests that probes saw.
That attempt is `df255682`.

[Errors that leave no sign](errors-without-signs.md) has the causes and the bounds that landed. The guess above was wrong: the surplus bound cost `marrowgate` its traces.
