# A pool of threads loses its exact links behind a queue, or through a long wait

- **Found by:** recording the shop's Flask service at 500 requests at once, for [K7](K7-under-90-at-500.md).
- **How it showed:** each call had the thread that later sent its request's response, yet 43 to 90% of links were right.
- **Cause:** gunicorn hands queued requests to its threads in no strict order, which passed for threads that serve several at once, so threads were ignored.
  And a thread names its request only by responding. Until then its call was a stray, which other requests took or which was decided by timing after 10 s.
- **Fix:** An earlier arrival counts against a pool's thread only if it has made no new call since its last response. Once 70% of a class's links go to the
  thread's next response, its calls are kept for that for up to 19 s (`belief/board/evidence.rs`).
- **Tried:** three recordings on a machine that was short of CPU. In the second, a tenth of the calls belong to requests that never ended.

| links right | a queue | a queue and waits of 4 s | waits of 8.5 s |
| --- | --- | --- | --- |
| before | 63.1% | 43.4% | 88.2% |
| the first change alone | 96.2% | 43.4% | |
| and keeping calls | 99.6% | 82.4% | 89.7% |
| also from requests over 10 s old, and for a thread's first request | 99.6% | 90.2% | 97.0% |

  Keeping calls lost 0.6 points in the second after threads turned random. A shorter memory mended that and cost the last column 1.7, so instead a thread
  that has two calls out before it has ever responded keeps none.
- **Cost:** background work of such a class waits up to 19 s while an older request is open, and its trace is then marked late.
- **Tests:** `a_pools_thread_names_its_request_though_the_queue_keeps_no_order` and `calls_are_kept_for_a_pools_thread_through_a_long_wait_at_500_at_once`.
