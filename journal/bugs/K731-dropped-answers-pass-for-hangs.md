# K731: a paused agent got its healthy service accused

**Found by** an independent tester (a model).

**How it showed.** After an agent's pause of 10 s, the overview was sure that its service held 5 requests open, in 4 of 4 runs. An incident lasted 9 minutes, and about 20 spans stayed in no trace.

**Cause.** The kernel dropped the calls' answers and closes. Only a later packet of a connection showed that bytes were missing, so calls on connections that closed unseen, or went idle, stayed open.

**Fix.** Once the packets have caught up with a drop, each call that spans it and has been quiet for a second has its socket asked (`tracker/drops.rs`). If that has closed, or its server has sent data since the drop began, the call gets no end.

| Weighed on paper | Why not |
| --- | --- |
| End every call that spans a drop | A real hang would vanish at the first dropped packet |
| Have verdicts pass over such calls | The same, and their traces would still wait 15 minutes |
| Ask only whether the socket is there | A pool's idle connection is |

**Tests.** Those in `drops.rs`, and `both_sockets_tell_when_the_server_last_spoke_and_that_it_has_closed`. The tester's scene is calm with nothing pending, once with probes and once without.
In another, ten kept connections went idle in the drop while five requests hung through it. 13 spans stayed pending before, and none now. The five kept their true 35 s.

**Cost and limits.** One look at a socket for each such call. A real hang also gets no end if it spans a drop and its socket is under a translated address, or if its connection opened or was last answered just as the drop began.
By reading, an attempt to connect whose answer alone is dropped can still pass for a timeout.

**Review.** An independent reviewer (a model) read that a server which sends its headers during a drop, and then stalls, has its call closed with no end too. That was not run.

**A regression.** At first a call whose socket was out of view got no end either. An independent tester (a model) showed that this holds for every container of one process: after a drop the overview was `calm` while 20 requests hung, in 2 of 2 runs.
Such a call now stays open, as before the fix (`a_call_whose_socket_is_out_of_view_may_hang`, which replaces the test of the opposite).
Outside containers, repeated drops cost about a fifth of hung calls their ends.

**Containers.** A container of one process is now entered for such a look, and for no other (`look_after_drop`). That needs `CAP_SYS_ADMIN`.
One with a sidecar is not: a redirect hides its sockets, which would pass for closed.
Of 40 spans whose answers were dropped in such a container, none was stored 10 s later, and now all are. That was one live run, and no test enters a container.

**That fifth.** A socket's times cannot tell a dropped answer from an opening or an earlier answer just then. Its count of the server's bytes can, if the handshake was seen.
A call now stays open if that count is the capture's (`so_does_one_whose_connection_opened_or_was_answered_amid_drops_if_no_byte_is_missing`).
In the tester's container, 0 of 40 hung spans lost their ends in one drop, and 0 of 30 in repeated drops. Each ran once.
