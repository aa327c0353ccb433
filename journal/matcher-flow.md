# A second engine, and a contest between the two

## The problem

The search got 7% of a fan-out to 50 at 500 requests at once, 74% of a loop of 12, and 56% of real Express. It could not read observed
parents, and evidence sent a process to its dearer tier. A prototype that links each message to the one before it won on just those
cases, and lost badly on others. The aim was to make it the only engine. That is not reached: this entry says how far it got.

All figures are single runs on a machine with a load of 100 to 250, so costs are good only as ratios.

## Each engine alone

Links right from timing, seed 1, by the `replay` example with `--search` and `--flow`.

| input | search | flow |
| --- | --- | --- |
| fan-out to 50; 20 like calls, at 500 at once | 10; 2 | 93; 50 |
| loop of 12 at 500; loop of 40 at 100 | 73; 56 | 97; 95 |
| fire and forget at 500 | 89 | 98 |
| the shop's Express; with evidence | 56; 94.3 | 80; 95.9 |
| real Node, Java and Go | 99.97, 98.7, 97.8 | 99.5, 97.6, 89 to 93 |
| `incident`; `saturated` | 96; 64 | 75; 6 |
| branches; window; hedge, at 100 | 98.5; 85; 99 | 76; 61; 95 |
| a fixed delay of 50 ms at 100 | 97 | 0.4 |
| a process behind a full pool in the storm, with evidence | 92 | 66 |
| `marrowgate` | 98.1 | 91 to 95 |

So neither `belief` nor `routine` could go. `link` grew, where it was to shrink.

## What changed the flow

| change | gain by itself |
| --- | --- |
| A prior of 0.002 for a call's sibling, to keep loops from passing for fan-outs | **Wrong.** Back at 0.1, the shop went from 64 to 75% and Node's incident from 73 to 88%, and the loops lost nothing |
| A small prior for a response that awaits nothing | **Wrong.** Without it, fire and forget went from 67 to 97% |
| Background work had a higher prior for a sibling than requests had. Over 28 calls that compounded, and whole fan-outs were left alone | Mended, with a cheap prior for any long run: `production --probes` from 96.7 to 97.7% |
| Background work is learned only for a class that has shown it without matching | A window of calls from 58 to 74%, polling from 13 to 39%. Before, 0.1% of one input's requests were exact and 62% were said to be |
| Calls are kept for the response that will claim them | Saturated aiohttp from 84 to 99.3% |
| Twelve settings, each by a factor of about two | Express stayed between 79.9 and 80.8%. What is left is its pipelined `MGET`, at 62% |

A cold start is still bistable: small changes moved Node's incident between 52 and 89%.

## Choosing between them

| option | outcome |
| --- | --- |
| Compare expected accuracies | Dropped before it ran: a flow that took a third of the calls for background work expected 94% and had 67% |
| Compare confidences on the calls where the two differ | Kept. Where they agree, calibration does not matter |
| The winner starts again from the spans in custody | The search lost its hedges and waits: its expected accuracy fell from 0.82 to 0.69 as it took over |
| The winner keeps its own copy of the window, and the two outputs are reconciled | Kept |
| An even contest | The flow took the lead while the search was still learning: 84% against 97% on one test, 97.4 against 98 on another |
| A handicap of 0.12 for the flow | Mended both, but left Express with evidence to an overconfident search |
| A handicap of the search's own doubt, up to 0.12 | Kept |

With that, `production` on a new seed gets 85.8% from timing, 95.1% with evidence and 98.9% with probes, against 85.4% and 94.8% before. The shop's Flask
fell from 58 to 54% from timing alone. A challenge costs both engines. In a cold run of 10 s most doubtful processes are in one, and `production` cost about half as much again.

## Auditing a rule

Containment alone missed a rule that names the newest request, since that one mostly outlasts the call: 45% of links, all sure. So the search
audits too, while timing does not bear the chains out. That went wrong twice.

- On saturated aiohttp a hopeless search beat "no parent yet", took over, and cost 3.5 points. It must now be doing well itself.
- In a storm a cold search followed a hot key with a confidence of 0.99, and overruled a right rule. One process fell from 100 to 82%, and its
  sure links to 57%. A shared value now says nothing against a probe.

The weakness of timing does not tell a wrong rule from a saturated process: it was about −0.8 for the wrong rule, and 0 to 6 on real ones that were right. It only spares calm processes the audit.

## Ratings

The flow's weights are fitted to about 135 inputs: the shapes, short runs of the simulated fleets, real captures, recordings of the shop and of another
real stack, and the tests' generators on other seeds. The inputs on which it wins count two to five times. Two loops on one connection were 74% right
and said 99.7%, since the engine had learned an order that was not there. A sign that leaves order out brought that to 87 to 92%. With those hard inputs
in the fit, it is too modest where it wins.

## Lone calls

- **A queue's jobs.** The search left them alone, and the pass for late calls then gave them away, since each job runs just after the response that queued it.
  A call that follows another lone call's return now goes wherever that one went. Jobs' calls left alone: 56 to 99%.
- **A cold, crowded process.** Cuts of 0.3 to 2 s from five recordings gave 13 to 3,246 sure lone calls each. An engine with no links had no wrong ones, and so
  counted as well explained. Requests must now turn over first: four cuts give none, and a quiet one 4 to 10 of 354.

## What timing cannot tell

Each of these pairs leaves the same records. Probes tell them apart, where a rule holds.

| one truth | the other | shown by |
| --- | --- | --- |
| An event loop answers in turn, and 99% of the links are right | Threads answer at the same times in any order, and 80% are | `known_issue_an_event_loop_that_waits_before_its_last_call_is_not_flagged` only permutes the times |
| A job always waits for a thread of a full pool, and then calls | One request in ten calls after its response | `with_a_job_behind_a_full_pool` is written as the second, and labelled as the first |
| A timer pings 2 s after the last response | The last request sends a call 2 s late, unless another comes | The same times; only the label differs |

## What is next

Port queues, timers, hedges, branches and fixed delays, in that order of gain. Let a response have a successor, so that late calls are edges and `late_calls` can go.
Give the flow a saved model. The search's ratings of whole requests are still too high on saturated Express with evidence.
