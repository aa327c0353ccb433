# Requests are sure until their lost calls are proved

- **Found by:** independent testers (models). It is what the fixes for [late calls](late-calls.md), [long requests](long-requests-lose-their-calls.md) and [waiting jobs](job-behind-a-lock.md) left.
- **How it showed:** dozens or hundreds of requests lacked a call in sure traces, with no flag. With periodic requests or a lag of seconds, all did.
- **Cause:** Doubt waited for the proof that a link needs, though a chance of one in ten is enough not to be sure.
- **Fix:** three doubts, which make no link.
  - `late_calls/suspects.rs` keeps the odds of each lag that a lone call suggests. A late call shares its response's jitter, which tells it from a timer's even if the requests are periodic.
  - A long request of a seldom open method is doubted by the odds that its method has gathered so far, its own included.
  - A call within 2 ms of a response may be a waiter's as far as its class has been background work. The busy time is now counted even while the matcher adopts every such call.
- **Tried:** generated processes, as the mean of four seeds.

| requests a second, and the lag | sure requests that lack a call, before | after | flagged, before | after |
| --- | --- | --- | --- | --- |
| 0.3; 10 ms | 22 | 2 | 0% | 89% |
| 10; 10 ms | 96 | 7 | 0% | 43%, until they are linked |
| 100; 10 ms | 766 | **91** | 4% | 48%, the same |
| 1; 20 to 100 ms | 48 | 7 | 0% | 67% |
| 10; 20 to 100 ms | 161 | **119** | 60% | 69% |
| 1; 3 s | 188 | 6 | 0% | 96% |
| periodic, 1; 10 to 11 ms | 99 | 3 | 0% | 97% |
| ten kinds of long request that work before each call | 1.2 to 9.5 | 0 to 1.5 | | |

  On 24 seeds, a job whose lock becomes 97% busy had 7% of its calls in sure links, and now has none. Where it is 90% busy from the start, that fell from 2.9% to 1.3%.
  In seven kinds of healthy process with timers, probes, pollers and jobs, sure requests fell by at most 0.1 points, and those of rare methods by 0.6. No figure for links moved in `measure_accuracy.py --quick` or the recordings.
- **Wrong guesses:**
  - Counting every call that repeats a lag took a job's train of calls for proof, and halved the sure requests of rare methods. Each repeat now needs another response.
  - Counting all suspects towards the flag raised it for 28% of the time beside a job behind a lock.
  - Doubting short requests too took a real HAProxy's health checks for their calls, and added 2 to 4 points to the error of traces' confidence.
- **Cost:** beside a job that waits for a lock, requests are unsure until the wait is shown: 88% were sure over 200 s, where 96% had been. An optional call within 2 ms of the response, in a method that is never idle, costs 2 points of sure links.
  A process with at most 128 spans in a round now always keeps its last 10 s of responses.
- **Left:** the bold rows and the first few requests. A lag of over 8 s. Periodic requests that are steadier than the lag, or in a busy process with no other irregular lone call. A job that has always waited.
- **Tests:** in `crates/2-trace/link/tests/link/late.rs`, `a_few_late_calls_...`, `a_request_whose_call_is_seconds_late_...`, two `a_periodic_request_...` and `a_known_job_...`, and `one_long_request_...` in `honesty.rs`.
  All were seen to fail without the fix. `timers_and_trains_of_calls_...` guards against doubting too much, and the `known_issue` tests beside them show what is left.
