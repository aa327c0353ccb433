# K281: a probe's rule passed its proof and was wrong

**Found by** two independent testers (models).

**How it showed.** With a worker that requests start on demand, 23% of sure links were wrong in Go and 47% in asyncio. With a call from
Flask's `call_on_close` on a busy Waitress, 44% were. All were rated about 0.99.

**Cause.** The only proof was that a chain ends in its own response. A request's own task writes that, whatever its helpers do. And a pool's thread passed
whenever the request that it answered had been read before its first call, which is always so behind a queue.

**Fix.** Each mistake has a test that it can fail, in `observed/parents`.

| File | Evidence | Then |
| --- | --- | --- |
| `helpers.rs` | A helper makes more calls than others of its kind, and for four in five of those a request with no helper waited throughout. It has no alibi (below) | Its calls get no observed link. It serves the rules for goroutines, Tokio, both of Python's, and executors |
| `openings.rs` | The thread was idle before the read; or the turn is like one that followed no response; or calls go by one of the two routes | A call begins the next request, or goes to the one that was answered. With no evidence it is `unproven`, and the matcher halves its confidence |
| `ancestry.rs` | A task beside the request's own is older than its connection's last response | It works for nobody. This was the same mistake on kept connections |

| One run each | Sure links wrong, before | After |
| --- | --- | --- |
| Go's worker | 151 of 659 in the report, and 18 of 760 on starved cores | 13 of 735 |
| asyncio's worker | 144 of 305 | 0 of 742 |
| Waitress | 2,022 of 4,597 | 0 of 2,304. The second calls are traces of their own |
| Waitress with both calls first | 0 of 4,126 | 0 of 4,785 |

**Tried in vain.**

- Only withholding the doubtful links. The matcher made the same mistakes from threads and times: 2,036 of 4,666 on Waitress. So the doubt is now carried to it.
- Withholding a worker's extra calls and keeping its first. The flow then led, and got 127 of 649 wrong. With none observed the search finds the queue.

**Tests.** `a_worker_that_is_started_on_demand_is_not_taken_for_its_starters_own`, `a_call_after_a_response_does_not_begin_the_request_that_has_queued`,
`a_task_that_outlives_its_request_does_not_call_for_the_next_of_its_connection` and `a_link_that_its_agent_could_not_prove_is_not_sure_and_leaves_the_others_so`.

**Cost.** A pool's first two turns for each class of call are unsure. So is a pool that has never been idle since the agent began, if all its routes call alike.
The agent's extra time for each call was not measured.

**The first fix had a bad regression,** which an independent tester (a model) found. Where one request in three starts its own goroutine for one to three calls,
the other two were witnesses by chance, and every observed link was withheld. The fix had only asked whether each extra call has a request.
Now a class gains an alibi from what one shared worker rules out: a request with no helper for which no call is left, and two requests' helpers that overlap.
A call for no work also serves such a request, since a worker's calls are that once its starter has responded.

| Links right, one run each | `1cf00ac1` | First fix | With alibis |
| --- | --- | --- | --- |
| Go, 500 at once | 100% | 2.4% | 2,508 of 2,508 |
| asyncio, 500 at once | 100% | 1.7% | 2,295 of 2,295 |
| Go, 14 at once | 100% | 97.3%, none observed | 1,771 of 1,771 |

The tests are the three `an_optional_...` (goroutines and Tokio, asyncio, a pool of threads) and `helpers_that_work_at_once_keep_their_calls_though_each_extra_one_has_a_witness`.

**Go's 13 of 735 was a good run.** On a busy machine the first fix had 23, 88, 113 and 125 of about 700 sure links wrong, and with alibis 12, 48, 257 and 386.
Alibis were suspected, wrongly. Two variants (forgetting the alibi when a shorter job is seen, and then also taking extra calls before unowned ones) had 36 to 238
in six runs, in which no class gained an alibi, and were dropped. In the three runs that counted them, the one with 386 among them, no call had an observed parent.
So these mistakes are timing's, which is K283: with a worker that starts with the program, 180 of 644 were wrong.

**Left.** [Riders](K604-loaders-and-limiters.md) now show a worker that only some requests use. Several such workers at once still have an alibi
(`known_issue_workers_that_run_at_once_are_not_taken_for_their_starters_own`). Optional helpers that hardly ever overlap, and make about as many extra calls
as there are requests without one, can still be left to timing. A worker's first four or so extra calls of each class are still wrong and sure. A worker that each request uses several times, or a request's own
task that works off a queue, may have too few witnesses.
