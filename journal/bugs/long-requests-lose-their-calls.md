# A long request loses its calls to background work, and is sure

- **Found by:** the project's own measurements, in a rare method of `production`. It is part of [K8](K8-wrong-and-sure.md).
- **How it showed:** generated again: beside steady traffic, a request of 2 s works for 5 to 30 ms before each of 100 calls. None was linked, nine in ten such requests were sure, and nothing was flagged.
- **Cause:** No search holds such calls. The check for a class that keeps to one method compares each call with a moment 125 ms away, which lies in the same long request. The cheap matcher has no such check.
- **Fix:** `late_calls/confined.rs` follows what either matcher gives. It weighs each request that was open at a lone call by how seldom its method is open. At one chance in a thousand, the class's calls count as lost:
  they get `parent_not_found`, lower the expected accuracy, and make that method's requests unsure.
- **Tried:** seven rates and gaps on four seeds, from second 120 of 240. In 26 runs no sure request lacks a call, and in the others 9 of 15 and 4 of 28 do. In a first minute about 60% still do.
  On 30 s of a new seed of `production`, bad 5 s that were not flagged fell from 5 to 4 of 338, and with all evidence stayed at 5 of 165. So short a run has too few such requests.
- **Cost:** a process with irregular background work notes its open methods in each round.
- **Left:** the calls are still not linked. The first 3 to 15 requests were sure, and [now one or two are](sure-before-late-calls-are-shown.md), also after a move to another node. So are all of a method that is open four fifths of the time, or whose class has other lone calls too.
- **Tests:** in `crates/2-trace/link/tests/link/honesty.rs`, `long_requests_whose_calls_follow_no_event_are_not_sure_without_them`, seen to fail without the fix, and `a_job_that_runs_beside_some_long_requests_by_chance_...`
  against doubting too much. `known_issue_the_first_long_requests_that_lose_their_calls_are_not_sure`.
