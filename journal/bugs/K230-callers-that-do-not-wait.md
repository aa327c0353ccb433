# After K230 and K401: a caller that had gone accused its server, or left its request open

**Found by** an independent tester (a model).

| How it showed | Cause |
| --- | --- |
| A client posted on a Unix socket and closed at once. All 15 calls were stored as closed by a healthy gunicorn, which took 300 ms | The close passed for a half-close. The answer's write failed, so it gave no event, and the server's close, seen since the fix of K230, broke the call |
| Users cancelled downloads through nginx on a pod's loopback. None of the app's 12 requests ended | A TCP close was seen by its change of state, and a socket that has been reset has none left |

**Fix.** A hidden socket's close says which ends can hear no more: its own, if it is a Unix socket's last descriptor, and its peer, if that
is dead or has reset the connection. A client that has gone has given up, however soon. The close of a hidden TCP socket that has ended already is reported too.

**A guard.** A write is reported as it returns, so a quick client's close can come before the answer that it read. Such a close is judged by its time, as before.

**Not taken.** Copying the bytes of the write that failed. It would give the server's status, but for an answer that was never sent.

**Tests.** `a_server_has_not_dropped_the_call_of_a_client_that_had_gone`, `a_client_whose_close_is_reported_before_the_answer_that_it_read_has_not_given_up`,
`a_unix_close_says_which_ends_have_gone`, `a_socket_that_was_reset_on_a_containers_loopback_is_seen_to_close`.

**Cost.** One more event for a hidden TCP socket that ended before its close.

**Left.** On a Unix socket both spans of such a call fail as `gave_up`. Over TCP the answer leaves the server, and gives them its status.
From the code alone: the end that a Unix close reports for a dead peer (K223) bears the closer's own number, so it is mostly passed over.
Since a `shutdown` is reported, a half-close over 5 ms after the request passes for giving up here too, as it does in packets.
