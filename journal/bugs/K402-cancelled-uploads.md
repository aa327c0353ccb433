# K402: cancelled uploads accused a healthy server

**Found by** an independent tester (a model).

**How it showed.** Users closed in the middle of a body. All 145 such calls were stored as 65004, and nginx was surely accused.

**Cause.** A close within 5 ms of the client's last bytes passed for a half-close. The server's own close then broke the call.

**Fix.** A client that closes within its request has given up, in any protocol whose framing shows that. So has one whose close the
server follows within 250 ms with no answer, which covers a caller that dies straight after asking, or between the messages of a `COPY`.

**Tests.** `a_caller_that_closes_within_its_request_has_given_up`, `a_server_that_only_follows_its_callers_close_has_not_dropped_the_call`.

**Cost.** A server that crashes within 250 ms of a real half-close sends the same packets, so that call now counts as given up.
