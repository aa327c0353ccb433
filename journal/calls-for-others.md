# An observed parent needs a proof that could have failed

**Problem.** A probe's rule was believed while the chains that it followed ended in their own responses. A task that calls for other requests passes that test every time.
Each such shape had got a detector (`helpers`, `riders`, `buffers`), and the next shape passed them: several workers at once (K281), a loader (K604), a lock's holder (K630),
HAProxy's health checks (K902), and a Java pool that runs steps of many requests (K903). Two more faults were events that the rules never saw (K702, K780, and so K901).

**Decision.** Count each request's calls by route, method and callee. One request's surplus is another's lack, so nothing is amiss while the numbers differ by one at most.
Otherwise a call keeps its link and gets a chance, which is 0.5 until sharing has been ruled out. The three detectors are deleted. [The manual](../docs/guide/probes.md#calls-for-other-requests) has the tests.

## The generator

`parents/scenes` runs 4,000 requests as scripts, and tells the rules what a probe would. Half of its tests' scenes share calls through workers, a lock, a loader or a buffer.
In the others each request makes its own, by itself, by a helper, through a pool or after its response. It draws the load, the work around the calls, the numbers of calls and routes, and a busy core.

| First attempt, on seeds 4000 to 4399 | Scenes | Links right, % | Sure, % | Of those wrong, % | Sure requests that are inexact, % |
| --- | --- | --- | --- | --- | --- |
| Workers | 136 | 35 | 17 | 2.1 | 0.5 |
| A lock | 70 | 50 | 26 | 1.0 | 0.7 |
| A loader | 67 | 48 | 20 | 3.9 | 2.0 |
| A buffer with a timer | 69 | 39 | 4 | 0.4 | 0 |
| A buffer that is sent when full | 58 | 23 | 7 | 1.9 | 0 |
| Own calls before the response, in a scene's last quarter | 307 | 100 | 96 to 100 | 0 | 0 |
| Own calls after it | 93 | 100 | 52 | 0 | 0 |

These are the rules' links alone. A call that they leave to timing counts as not right.

## Options

| Option | Result |
| --- | --- |
| Withhold a link that may be another's | Not built again. It once left 2.4% of links right |
| Statistics of the numbers alone: they even out between neighbours, extra calls need company, and a request with fewer has waited longer. Commit `cbe23a51` | Given up before the generator had its present form, and its figures were not kept |
| **Look for the traces that a queue or a batch must leave, with those statistics behind them** | The table above |

The first design took one sign for all kinds of sharing. But a block of requests must be several times the crowd before its mean says anything, so under 500 users a proof takes thousands of requests.
A worker at its limit and a batch's window both show within tens of calls.

## The other faults

| Fault | Cause | Change |
| --- | --- | --- |
| K702, K901 | A `connect` that fails writes nothing, so no rule named its request | `attempts.rs` gives the rules the `connect` as a write, and the close as the reply. One that times out gets its span seconds later, and is told late: its caller is still waiting |
| K780 | A new connection's task passed for that of the request just read | The probes report `accept` in a Python event loop |
| K283 | Go's spans named threads that all requests share | They name none, nor do Tokio's |
| K902 | A timer's call can follow any read. A response cannot refute it | A call that its route does not always make is weighed against the calls of its class that came for no request |
| K903 | A thread's calls were taken for its next response's. Behind a queue all requests are old, so that could not fail | `Turns` wants three turns that could have failed. The agent and the matcher both ask it |

## Two wrong turns

**Keeping every link cost a single worker its queue.** The matcher follows such a queue by its times, but only among calls that name no request. With the starter named at 0.5, a real Go service had 44% of its calls
under another route's request, against none before. So once a single worker has shown that it serves nearly all requests, its calls name none.
Judged for each route, that came and went with every long job, and left 7 to 17% wrong in Go and 25 to 37% in asyncio. Judged for all routes together it left 0 of 780 and 6 of 708, in one run each.

**No interval shows a buffer that is sent when full.** If one request can fill it, its flushes are nearly as random as the requests. Seeds 2023 and 2157 had a third of their sure links wrong.
A second, weaker hypothesis for the intervals changed nothing: 32.9% of such buffers' sure links were wrong, against 33.2%. So late calls whose number differs by more than one now stay in doubt.
That cost late jobs their sure links, from 87% to 67% on the same seeds, and the test of own calls no longer asks that of them.

## Real programs

One run each, on four cores of a machine at a load average of 150 to 250.

| | `0bafb08d` | Now |
| --- | --- | --- |
| Failed requests that are sure without their timed-out `connect` | 19 of 19 | 0 of 13 |
| A saturated Java pool with chains of futures: links right; sure; sure and right | 9%; 13%; half | 1.5%; none |
| Node with a full `pg` pool: links right; sure | 96%; 64% | 94%; 75% |
| The other 15 rows of `.ci/checks/probes` that a rule follows in full: links right; sure | | From 99.96%; from 98.3% |

On starved cores HAProxy's rule loses its proof, and timing alone decides on its health checks. That is the matcher's doubt of lone calls, and not this change's.

## The second attempt: every band of every scene

The first attempt landed under a loosened bound: a fifth of a scene's sure links might be wrong, and its requests were only pooled. In seed 3025, 47% of the sure requests lacked a call.
The test now judges each scene's links and requests in the bands from 0.9, 0.97, 0.99 and 0.999, each alone and with those above it, by Chernoff's bound at 1 in 10,000.
Errors count as coming two at once, times a request's calls for links. A span with no chance counts as 0.9998, the most that the matcher gives it.

| Cause | Change |
| --- | --- |
| A request was doubted only by its own route's numbers. One whose route had never started a job was sure, and so was one whose call had been named just before a queue was recognised | Each call in doubt is charged to the other open requests (`loans.rs`) |
| Numbers that had not varied yet counted as a proof, though two requests can trade calls and keep theirs | The n-th call in company has a doubt of 1/(n+1) at least |
| A lone request counted against a lock, though it could show nothing. Evidence outlived a rise of the load | Only company counts. A new peak, or intervals 2.5 times shorter, reopen the tests |
| Shares of all calls were stated of those in company. At a low load those are few, and hold all the errors | Divide by the share in company |
| Rare signs were averaged away: a helper that goes on, two calls at once among single ones, a tenth call where five are usual | Such a call is suspect by itself |
| Means over 16 requests fell to nothing by luck, and riders were counted among all short requests | They fall slowly, and count the requests with the fewest calls |
| A window of 1% of the interval cannot be found in time | The fallback: 0.98 at most where numbers vary |

| | Scenes with sharing that are over-rated | Own calls sure, %: itself; helper; pool; late | Their requests sure, % |
| --- | --- | --- | --- |
| First attempt | 163 of 1,000 | 99.7; 94.4; 92.8; 63.1 | 99.6; 95.3; 93.7; 100 |
| **Now** | 2 of 3,000 | 98.8; 91.7; 91.9; 61.5 | 96.8; 88.8; 91.4; 100 |

Both rows are of seeds from 10000, with 400 scenes of own calls. The design used seeds 0 to 2999, which all pass. The same links are right.

Two mends for the last two scenes failed. Counting a route's responses from when the request was read mended neither, and failed two unit tests.
Charging calls only to the requests that came and went meanwhile mended both, but failed seed 1270 and a unit test of a queue.

**A doubt could cost a link.** In one CI run a starved FastAPI had 86% of its links right. Both rules for asyncio are called `context`, and a rule may replace its own link by one with a chance.
So the second rule's chain at 0.99 replaced the first rule's request, while the response kept the first rule's link and never claimed the chain. Now the first of two namesakes holds.

## The fallback: no credit in a crowd

Seeds 10320 and 11843 had a loader amid about 1,000 open requests. A sweep of 6,000 more found eight scenes, and only one was of that kind. So "2 in 3,000" had understated the number of causes.

| Seeds | Cause | Change, where numbers vary |
| --- | --- | --- |
| 10320, 11843, 103887 | A call in doubt was charged equally to all open requests, though few were at the step that shares | Among four or more, each gets its process's estimate, undivided. So does one with no call, while its route is new |
| 100662, 101349, 105222, 105536 | Workers that are seldom all busy passed the test of queues | In a crowd that test does not count for helpers that go from call to call |
| 102959, 103068 | Calls that the rule had missed explained a full buffer's uneven numbers | Uneven late calls in company are always in doubt |
| 101276 | Batches grew with the load faster than their intervals showed | Their share is doubled |
| 202371 | A calm history of lone requests discounted a batch's first call | No such discount in a crowd |

Giving the estimate to routes with constant numbers too made a plain queue's requests unsure, and was dropped. Ignoring the intervals in a crowd cost pools 11 points of sure links, and mended nothing.

| 400 scenes of own calls, from seed 10000 | Sure links, %: itself; helper; pool; late | Sure requests, % |
| --- | --- | --- |
| Before | 98.9; 94.7; 93.8; 63.4 | 96.8; 88.8; 91.4; 100 |
| Now | 98.9; 64.6; 93.2; 63.4 | 94.9; 73.3; 88.0; 100 |

The same links are right. Seeds 100000 to 105999 and 200000 to 205999 led to these changes. Then none of 300000 to 305999 was over-rated.
The test of own calls now leaves uneven helpers out of its floor on sure links, and wants 99.9% of all links right where it wanted 98%.

## The changed tests

A model that wrote none of the first attempt checked the tests that it changed.

| Change | Verdict |
| --- | --- |
| A story's "unproven" is a chance under 90% | As strict: spans say so from there |
| Two tests of workers, and two of buffers, ask for no sure wrong link instead of no wrong link | An accepted cost: links are kept and rated, not withheld |
| The loader's test lost its half that wanted an optional fan-out sure within 40 rounds | An accepted cost: those are unsure until proved, and for good under a load that never varies. The scenes of own calls bound it |
| The expected failures for several workers and for a lock's holder pass | Stricter: any unproven span used to satisfy them |
| K780's story gained an `accept` | As strict for the rule. No test shows that the probe reports it |
| Two expected failures in `link` | Unchanged but for a comment |
| The generator's bound | **Loosened.** Replaced, as above |
| The test of own calls leaves out uneven late jobs | The fallback's cost, recorded above. It still asks that their links be right |

## Left

- A loader's and several workers' calls still go to their starter. They are unsure, and no more right.
- A pool whose turns are mixed loses its threads' evidence in the matcher, which cost the saturated Java pool its few right links.
- The counting code is larger than the three detectors were.
