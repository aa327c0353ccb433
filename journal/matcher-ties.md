# Tying late, unread and waiting calls to their events

## The problem

Three detectors each asked whether some calls follow some events: `lags` (a count before and after, which took 16 rounds and reached 2 s), `suspects` (quick, but only allowed to doubt),
and `blind` (whether marks fall within a method's requests, which says nothing if one is always open). Polling was the same question, and had none. Nine expected failures showed it.

All figures are single runs of generated processes on a machine with a load of 50 to 170.

## One mixture

`ties.rs` gives a class's calls to background work or to bands of lags, by online expectation-maximisation from a tiny prior. Each kind of event has odds of its own, from how well it
foretold each call before learning from it. Late calls, marks and the flow's waits all use it.

| input | before | after |
| --- | --- | --- |
| a call 10 ms late, 10 requests a second | linked after about 10 s | from the sixth request at the latest |
| 3 s and 12 s late | never linked, and at 12 s their requests were sure | likewise |
| rare late calls beside a job that calls 15 times as often | under 90% | 94% as the mean of 12 seeds, and 63% on the worst |
| a ping after idle seconds | most requests unsure | requests sure, and pings left alone after the first minute |
| overlapping polls, the flow alone | 39% | 91 to 97% over three seeds |
| the same in the contest | 40% | 90 to 100% from second 50 or 100 on two seeds; **30% throughout on the third** |

What went wrong on the way:

| guess | what happened |
| --- | --- |
| A hazard for each call keeps a kind alive | Calls in a rhythm say nothing, so the hazard alone made timers believed. It is now a floor |
| A memory of 300 calls | At 100 responses a second a true band is only 1.4 times likelier, and its share crawled to 0.2 in 30 s. The memory is now eight times shorter until a sharp band is believed |
| More prior for new bands, to find rare ones sooner | Timers got false ties. The short memory did the same job |
| One set of odds for all of a kind's bands | Wide bands lived on the merits of a sharp one, and adopted about a third of a job's calls |
| Discount each band by what chance may have put there | It lost the rare calls, the periodic ones and the crowd. Two sets of odds, sharp and blurred, kept all three |
| Any repeated interval is a rhythm | One in ten repeats by chance, which hid the crowd's tie |
| A train's calls are independent | Thirty calls hit one wide band thirty times. Only the first of a burst teaches now |
| The share of waiters is a surplus over its expectation | With 15 calls it swung between 0.1 and 1. It is now the odds of two hypotheses |
| The wait before a poll depends on the input's class | The first poll's was learned too late, and chains broke there: 60 to 80%. One kind for all inputs, and letting such steps teach the plan fully, gave 94% |

## Unread calls

A mark is the first exchange with a peer that ends a second or more after the last mark. So it is a real call, whose lag from a request's input is as telling as any; no request
outside the following second made one; and the wait beyond that second is exponential, which gives the rate. A method that is never idle went from always sure to unsure within 3 s.

## Calls with no taker

`replay --robbed` lists the requests over 0.99 that lack a call which left with no parent. The fault tests' mesh, hurried, had four in each 700,000 spans, all in the cheap matcher.

| step | in four runs |
| --- | --- |
| Share each such call among all requests around it, by whether they were idle or short of one; keep those a round longer | 2 |
| Hold a request at 0.985 if a like call left beside its own, for a request that is not yet decided | 0, and 1 in 12 runs at other efforts |

Looking at only the first 24 such calls of a request made the sums wrong, and rated a saturated Express 17 points too low. With over 48, none is shared now.

## The pool

The queue was one short after every pause: it was cut to the number of waiting requests after the call in hand had been counted, and that call then took another. That alone took
a pause of 85 ms from 75 to 98%. Pauses of 300 ms still gave 0 to 17%, since a connection that lay idle for 100 ms emptied the queue. Idle time now counts only while the process sends: 94 to 98% on six seeds.

## The flow's errors

- It adopted 92% of background calls to a callee of waiting requests, at 0.88, and so won the contest. The calls while no request is open now set their price: 2 to 20%.
  A challenger first counted old calls whose requests had left as such. The same floor in the search was reverted with no gain.
- Real Fastify had every parent observed and got 88%. A reply that is shipped before it is read gets a guessed time, which fell after the response, and the audit took that for a wrong rule. Now 100%.
- Before a restarted agent's probes are attached, an open request has no time of reading and seemed to be unread still. It left sure, with none of its calls.

## Two truths with the same evidence

`twins.rs` trades calls between requests by the Metropolis rule, under the generator's own distributions. Each draw is another truth with the same records, so the share of each call's commonest owner bounds any matcher.

| at 500 at once, from timing | bound | the matcher | it says |
| --- | --- | --- | --- |
| 20 like calls in parallel | **81%** | 42% | 40% |
| a call, and then a wait | **67%** | 54% | 33% |
| loops of up to 40 | 96% | 16% | 19% |
| gaps of 8 ms | 95% | 2% | 11% |
| two loops on one connection, two at once | 92% | 77% | 87% |

The last three prove no limit. Trades of two requests may mix too slowly, and cycles of three were not tried. A rough count for the gaps gives each request more bits in its two ends than doubt in its
steps, so the signal may be there and only be hard to find.

| one truth | the other |
| --- | --- |
| A request calls 10 ms after its response, for the first time | A job happened to call then. The request is final before a second call can tell |
| A request each second calls 10 to 12 ms after its response | A timer of a second with that jitter calls, and began just after the requests did |
| Requests that follow each other without a break call at random while they wait | A job calls at random, and they only wait |
| A request made a call and answered 175 µs after its reply, while a rival was open | The rival made it, and that answer was chance. The agent restarts, so the rival's end is in neither |
| The first marks of an unread peer are the requests' calls | They are an exporter's, and fell after an input by chance |

## The cheap matcher stays

| µs a span; links right | with it | without | the flow alone |
| --- | --- | --- | --- |
| `marrowgate` | 12.1; 99.13% | 13.0; 99.06% | 14.1; 95.9% |
| the same, hurried | 5.1; 99.11% | 9.5; 99.01% | |
| `production` from timing, hurried | 54; 83.8% | 46; 84.2% | |

The flow does not match it. The search does, and `production` would be better off without it, but a hurried fleet like `marrowgate` would cost nearly twice as much to link. Deleting it would save 3,600 lines.

## Where that leaves the aims

`reconstruct --live` on seed 902, which was not tuned on, and on one new recording of the shop. No live cluster was run on this build.

| | must | measured |
| --- | --- | --- |
| `production`'s storm with evidence; its worst busy instance | 95%; 90% | 95.7%; **88.6%**, and 90.3% on seed 2 |
| the same with probes | 97.5%; 90% | 98.9%; 99.4% |
| from timing | 86% | 86.9% |
| Express in the shop's kept recording, from timing | 80% | 80.3%; 71% in the new one |
| a fan-out to 50; a loop of 12; a loop of 40 at 100 | 90% | 93.3%; 97.5%; 94.1% |
| traces' calibration error | 10 | at most 9.0 on these |
| lines of `link` | 15,000 | **about 28,000** |

The doubts for lost calls made `marrowgate`'s traces 5.4 points too modest, over the check's limit of 5. Each request had also been charged half the doubt in its method's links; at a quarter it is 4.6.

## Not solved

- The busy instance behind a full pool gets 86% from the search alone and 67% from the flow, so its miss is not the contest's.
- Traces of a far more starved Express were not measured again, and the ratings were not fitted again.
- `link` did not shrink, and late calls are still assigned after the engines, not within them.
- The flow follows no pool. With probes, a full `pg` pool leaves the waiting calls unobserved, and a saturated Node gets 74%. The unanswered inputs and those calls are in the same order, so a queue should link them.
- The contest is slow in a quiet process, and a challenger that starts badly rests for minutes.
- An audit by the search costs 300 to 600 µs a span on a saturated process whose parents are all observed, against 5 to 25 for the flow alone.
- A long request that is mostly open, and works before its calls, still loses them as background work.
