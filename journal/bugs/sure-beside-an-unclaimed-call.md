# A request was sure without its stored call

**Found by** the fault simulation, in seed 1300575.

**How it shows.** A request is complete at 0.994, and its call is stored apart as `parent_not_found`.

**Cause.** Neither the seed's restarts nor its clock, as was first thought. Requests of that kind wait, sometimes make a call, and then answer at once. This one paused for 25 ms after its call.
Its length fitted a request with no call, so the matcher let it go in the same round, rated by the history of its kind. That a call lay inside it which nobody claimed did not count. That call left half a second later.

**Fix.** `link/src/unwanted.rs`, for both matchers: a finished call that nobody claims, and that is no background work, is shared among the requests that contain it. It changes no link.
Assembly cannot help, since the request may be sealed before the call comes.

**Tried.** 3,000 generated requests, as the mean of four seeds. Sure ones that lack a call fell from 3.2 to 1.2 at 30 a second, and from 8.8 to 5.8 at 100.

**Cost.** Sure requests fell by 0.2 and 0.5 points there, and not at all without the pauses.

**Left.** A process with over 64 spans in hand, a call that lies in seven or more requests, and one that lies in a request which is still open and may not have bid.
Even in a quiet process, a request is not doubted if it has another call of that method, if its method makes that call in 5% of requests or fewer, or if such calls often have no taker.

**Tests.** `a_request_that_pauses_after_its_call_is_not_sure_without_it`, seen to fail without the fix: of its 12 such requests two lose their call, and one was at 0.997.
`known_issue_a_request_that_pauses_after_its_call_in_a_crowd_...` shows the first case that is left. The seed is in `seeds_that_once_failed_pass_with_true_reasons`.
