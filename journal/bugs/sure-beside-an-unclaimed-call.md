# A request was sure without its stored call (open)

**Found by** the fault simulation, in seed 1300575.

**How it shows.** A request is complete at 0.994, and its call is stored apart as `parent_not_found`.

**Cause.** Neither the seed's restarts nor its clock, as was first thought. Requests of that kind wait, sometimes make a call, and then answer at once. This one paused for 25 ms after its call.
Its length fitted a request with no call, so the matcher let it go in the same round, rated by the history of its kind. That a call lay inside it which nobody claimed did not count. That call left half a second later.

**Fix.** None yet. The rating could allow for an unclaimed call inside the request, shared among the requests that contain it. Assembly cannot help, since the request may be sealed before the call comes.

**Test.** `known_issue_a_request_that_pauses_after_its_call_is_not_sure_without_it`, expected to fail. Of its 12 such requests, two lose their call, one at 0.997.
