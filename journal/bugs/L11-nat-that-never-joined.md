# L11: a late agent's calls through a NAT passed for users' requests

**Found by** one seed of the fault simulation, on code that was held back. That run was not traced, so this is the likeliest cause, which a scripted scene shows.

**Cause.** A service with many users doubts a new connection only for late hosts that have joined it through a NAT. One whose calls always come too late never does.

**Fix.** It also doubts it for a late host whose service makes calls of that method, and has never joined any service that serves it.

**Test.** `a_silent_host_is_suspected_of_a_users_request_if_such_calls_of_its_own_have_never_joined`.

**Left.** A service's very first such call [leaves no evidence](../coverage.md#two-truths-with-the-same-evidence) while its agent is silent.
