# K283, WB17: a call that waited for a worker went to the request before it

**Found by** an independent tester (a model).

**How it showed.** Requests queue one call for a single worker, and work for 40 ms after it. In Go, 6 to 55% of the sure links were wrong, rated 0.99, and the process was mostly not flagged.

**First cause.** A call that has waited leaves just after another's return. The engines learned that some requests make several calls and others none. Their pools need two connections, and a prompt answer to each return.

**Fix.** `workers.rs` follows such queues with no matching. The search times a call from the input that has waited longest. After either engine, a link that takes a turn for a next step is doubted,
and so is a request that waited and got no call.

| Four recordings of the Go service, from second 5 | Links right, % | Sure requests that are exact, % |
| --- | --- | --- |
| Before | 86, 88, 85, 77 | 87, 88, 85, 75 |
| Timed from its input only if that waited alone | 77, 93, 88, 82 | 80, 95, 90, 82 |
| Always from the oldest | 96, 95, 95, 93 | 98, 95, 95, 93 |
| **And only as sure as responses bear out that order** | 93, 95, 96, 100 | 98, 99, 99, 100 |

The second row assumes no order, which seemed safer. But the calls that it left alone still taught the wrong plan. Four recordings of asyncio kept 99 to 100%.
A fall of sure traces on `marrowgate` was first put down to false queues. It came from [A39's mend](A39-hedges-and-parallel-calls.md), but the tests against chance that it led to stayed.

**Second cause, and in Go the main one.** On very busy cores the real service still had up to 56% of its sure links wrong. The same recordings got 98 to 100% once their thread ids were removed, even before `workers.rs`.
The search takes a thread's calls for those of its next response, unless threads answer requests out of order. Here requests end in order on any threads, so that proof could not fail.
Now a thread that responds while its own call is out counts against such names.

| Three recordings on busy cores | Links right, % |
| --- | --- |
| Before | 55, 64, 68 |
| With `workers.rs` | 96, 65, 77 |
| And this proof | 97, 99, 99 |

The four earlier recordings then had 100%. I had built the queue on a generated scene without threads, and should have tried the real recordings without theirs first.

**Tests.** `tests/link/workers.rs`.

**Cost.** If the work after the call varies widely, nothing shows the order. Such a process had 99% of its links right, a third of them sure, and was flagged.

**Left.** Three workers get 62 to 73% of their links, and a worker that half of the requests use 23 to 50%. Both are flagged. In one seed of four, three workers had 13% of their few sure links wrong.
More than eight workers, or one that calls several peers in turn, are not followed.
On cores so starved that it served a third to three quarters of its requests, the real Go service had 2, 2, 3, 11, 12 and 31% of its sure links wrong in six runs. Those were not traced.
In a generated scene, shared threads still cost one seed 8 points: `known_issue_threads_that_all_requests_share_name_none`.
