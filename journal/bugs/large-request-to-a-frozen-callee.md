# A large call that timed out on a frozen callee was a success

**Found by** an independent tester (a model).

**How it showed.** Clients posted 300 kB to a stopped server, and gave up after 0.5 s. Once the server went on, every span had status 200 and lasted
2.5 to 4.6 s.

**Cause.** The client's FIN waited behind the server's shut window. The look at sockets for [a cut path](given-up-in-a-cut.md) did not apply, since a
stopped server's kernel still acknowledges.

**Fix.** While a call waits with 16 KiB sent and no data in return, each report asks for the client's socket, until that is empty. The client has given
up if one look finds the socket open, and the next finds it closed and stalled, with the same bytes in it or in TLS an alert more, and none was sent between. The span ends at the first of the two.

**Tried.** On paper, failing every closed socket behind a shut window. That fails a client that posts to a slow reader and wants no answer, as the fix for a cut path once did.

**Cost.** One look-up for each such call four times a second, within the budget for waiting clients.

**Test.** "large requests to a frozen callee" in `capture/checks/deployed.py`, which was seen to fail first, and the tests in `capture/src/backlog.rs`.

**Left.** The late answer still counts if no look fell within the wait, or if the server took bytes between the two looks:
`known_issue_a_client_that_gives_up_a_large_request_before_the_first_look_is_missed`. The limits of a cut path hold too: a file, most containers, and a connection that stays open.

**Measured.** The tester's five calls now fail, after 248 to 294 ms of their 500. Two of three with a timeout of 0.3 s still succeed. Of 300 posts of up to 2 MB to a slow reader, a third of
them wanting no answer and a third half closing, none fails.

**Then.** The next tester (a model) found that the first version, which allowed any 256 bytes, failed a delivered upload whose last write was small, in 18 of 18 runs. It also took two queues of one length for the same bytes.
Both are mended. A client that wants no answer, and pauses before it closes behind a shut window, still fails: its socket looks just like one that gave up. The fix stays, since a timeout shown as a success is worse.

That tester also found that 5,000 healthy streaming uploads used up the budget, so that 8 to 16 of 30 calls given up in a cut were successes. Uploads now leave four fifths of it to the others, and go unwatched
beyond that. Only the tester's script checks this. With 2,500 to 5,000 uploads the looks took the agent 2.1 to 2.6 times its CPU, for as long as the budget lasted.
