# A call that timed out in a network cut was a success

**Found by** an independent tester (a model).

**How it showed.** Packets to Redis were dropped for 6 s, and ten clients gave up after 1.5 s. All ten spans were successes of
6.7 s, or had no end if the cut lasted. Now all ten fail.

**Cause.** After its first timeout Linux sends only the oldest segment that is not acknowledged. The client's FIN waited behind
its request, and the answer came first once the path was back.

**Fix.** While a server has sent nothing for 200 ms after a client's data, each report asks the kernel for the client's socket.
If no process holds it, and it is in `FIN_WAIT1` with data unacknowledged, the client's span fails at the report before.

**Tried.** On paper, the socket's mere absence, as for an attempt to connect. That would fail a call whose answer and FIN the
ring had dropped. A socket with the request still in it proves that no answer came.

**A fault of that fix.** Another independent tester (a model) posted 30 kB and closed unanswered over a round trip of 300 ms, and 17 of 20
served calls failed. Their bytes were only on their way. Now the socket must also have timed out since its last acknowledgement
(`idiag_retrans` in the kernel's `inet_diag.c`, which counts unanswered probes too). A FIN that hides behind a timeout always has that.
A client that only shuts its sending half still holds its socket, and never met the rule. One that closes without waiting for its answer,
and whose request then times out, has given up for all that the agent can tell.

**Cost.** One look-up for each such call four times a second, within the budget for waiting clients.

**Test.** "a cut path" in `capture/checks/changes.py`, and "a long path". Each was seen to fail without its fix.

**Left.** The socket cannot be seen in a file, behind the host's own NAT, or in a container unless it has workers and the agent
has `CAP_SYS_ADMIN`. A gRPC client keeps it open, and its reset of the stream waits as a FIN does. Up to the answer the packets are
those of a client that waits: `known_issue_without_its_socket_a_call_that_was_given_up_in_a_cut_takes_the_late_answer`.
