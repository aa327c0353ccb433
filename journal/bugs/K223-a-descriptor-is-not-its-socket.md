# K223: closing one descriptor of a Unix socket failed its call

**Found by** an independent tester (a model).

**How it showed.** Of 1,000 answered calls to Node's `cluster` on a Unix socket, 274 were stored as closed by the callee.

**Cause.** Every `close` of a Unix socket was reported as its end. Node's primary passes each connection to a worker, and closes its own copy.

**Fix.** A `close` counts only if the kernel's count of the file's users is one. Two last holders that close at the same
moment both go unreported, and so does a process that just ends. So an end is also reported when a socket is closed whose peer has gone.

**Not taken.** Looking whether the socket is dead once `close` returns: it may have been freed by then.

**A fault of the first fix.** A thread that waits in `read` is a user of the file too. When a watchdog shut such a socket down and closed it, only
the reader's end showed, and passed for the callee's close. `shutdown` is now reported (`a_unix_client_that_shuts_its_socket_down_has_ended_it_first`).

**Test.** `a_unix_socket_is_closed_only_with_its_last_descriptor`.

**Left.** The count's older form, before Linux 6.13, is handled but was not run.
