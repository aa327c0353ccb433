# An incident remembers what it harmed

**Problem.** Whether an incident was over was asked of a new verdict on the whole fleet. So it ended whenever the fault was too faint or too
young for an accusation, and went on whenever somebody else was accused. [K264](bugs/K264-incident-forgets-its-harm.md) has the cases.

| Question | Chosen | Dropped, on paper |
| --- | --- | --- |
| What is usual | Stored with the incident | Read again from the time before it. That time may hold another fault, or be gone |
| The culprit's failures | Users' requests whose failure began there | Its own errors, which its callees' raise too. Calls to it, which a balancer's health checks of one dead instance keep up for ever |
| The end | No figure is raised, and a tenth of the harm would have shown | A fixed time, in which a rare route proves nothing |
| An entry that stays harmed | Prolongs it, unless its failures began elsewhere or another accused lists the same figure | Only the culprit's figures. An open breaker leaves it none |

## Drawn scenes

Each is a mesh of 4 to 12 services with up to two faults, played for 220 s into a store while the watch looks on. Links are exact there.

| Seeds 20 to 199, or to 299 | Calm during harm | Early ends | Late ends | Sure and wrong | Healthy overviews that are calm |
| --- | --- | --- | --- | --- | --- |
| First draft | 27 of 3,954 | 1 of 166 | 2 | 0 | 1,774 of 1,776 |
| With the mends below | 2 of 6,455 | 0 of 268 | 0 | 0 | 2,397 of 2,400 |

- Slow requests had to show beyond their worst two steps, so a young slowdown was calm. Their traces now count the pauses instead. And a route of 20 ms that took 170 ms was in no class of the tail.
- A callee's fault excused its caller's own refusals, which ended that incident. Failures that began in a service are never another's.
- Requests that waited for a slow callee counted as overdue at a mended caller.
- Failures too few to accuse their service prolonged the incident of another on the same route.
- The time that had to be clear began at the last look that saw harm, and not with the last harmed step. So 1.2% of failures, left of 50%, passed for none in 12 s.

## On seeds that nothing was tuned on

| Seeds | Calm during harm | Early ends | Ends over 100 s late | Sure and wrong overviews | Wrong incidents | Healthy overviews that are calm |
| --- | --- | --- | --- | --- | --- | --- |
| 1000 to 1999, before the last mend | 27 of 20,853 | 5 of 932 | 21 | 0 | 1 | 8,868 of 8,880 |
| 2000 to 2999, after it, and before those below | 44 of 20,802 | 2 of 934 | 14 | 1 | 0 | 9,430 of 9,456 |

Those breaches were then mended by their causes, which [K262](bugs/K262-harmless-errors-take-the-blame.md), [K263](bugs/K263-gaps-between-thresholds.md) and [K264](bugs/K264-incident-forgets-its-harm.md) list.
Each further row is a new range, run once with the mends for the rows above it.

| Seeds | Calm during harm | Early ends | Late ends | Sure and wrong overviews | Wrong incidents | Healthy and calm | Sure during harm | Incidents sure within 20 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1000 to 2999, before any | 71 of 41,655 | 7 of 1,866 | 35 | 1 | 1 | 99.8% | 87.0% | 63% |
| 3000 to 3999 | 15 of 20,055 | 2 of 898 | 3 | 39, in 2 scenes | 1 | 99.8% | 86.8% | 63% |
| 4000 to 4999 | 3 of 20,956 | 0 of 922 | 3 | 0 | 0 | 99.6% | 85.7% | 61% |
| 5000 to 5999 | 1 of 21,409 | 0 of 929 | 5 | 35, in 5 scenes | 4 | 99.7% | 85.7% | 60% |
| 6000 to 6999 | 0 of 20,035 | 1 of 895 | 2 | 0 | 0 | 99.8% | 87.8% | 59% |
| 7000 to 7999 | 0 of 20,885 | 1 of 893 | 4 | 1 | 1 | 99.96% | 87.8% | 65% |
| 8000 to 8999 | 1 of 20,265 | 1 of 897 | 2 | 19, in 1 scene | 1 | 99.8% | 86.4% | 62% |
| 9000 to 9999 | 0 of 20,431 | 0 of 883 | 1 | 10, in 1 scene | 2 | 99.8% | 87.3% | 59% |
| 10000 to 10999 | 0 of 20,935 | 2 of 908 | 0 | 0 | 0 | 99.8% | 87.5% | 64% |

So the aim of none is missed. Those of seeds 8000 to 8999 were [mended since](bugs/K641-breaches-of-new-scenes.md), but for the late ends, and [the later ones](bugs/K722-breaches-of-later-scenes.md) in part.
For the last two rows the judge also counted sure headlines that [give a service another's failures](bugs/K720-callee-takes-its-callers-failures.md): 51 in 5 scenes, and 145 in 12. In seeds 7000 to 7999, retries that had been got past for 35 s surely explained a caller's hangs (seed 7369), which is now a hedge.
One clean range proves little: the five wrong scenes of the fourth row were as wrong before any mend, and the 4,000 scenes before them had only four.
The last column's fall may be a cost or the ranges' own; they were not run with the old code. The mends of [five regressions](bugs/K583-signs-that-were-asked-too-strictly.md) came after seeds 6000 to 6999.

## Found by an independent tester (a model) in the first version

| What | Cause | Now |
| --- | --- | --- |
| A mended slowdown's incident never ended | The culprit's time was one mean, which a shift to its slower route kept up | Its figures are kept by method |
| 20 of 21 healthy overviews lost the all-clear | A client's long polls moved to another instance | An instance's slow requests must add to its service's, without the routes that are always slow |
