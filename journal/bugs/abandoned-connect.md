# An attempt to connect that timed out was not in its request

**Found by** an independent tester (a model).

**How it showed.** nginx gave up on a host that dropped its SYNs after 3 s. 0 of 50 failed requests held their
`connect`, and each was called complete. Now all 50 do.

**Cause.** A client that gives up sends nothing, so the span stayed open until its next SYN was overdue, and never got
an end. To the matcher it outlived its request.

**Fix.** At each report the agent asks the kernel for the socket of each attempt. Once that has gone, and no answer
shows within 1.2 s, the span ends at the last report that saw it.

At 100 attempts a second, with a limit of 5 s, a tester got no end for 549 of 1,000: the search for owners had used up the budget.
These looks now have their own, and all 1,000 have an end, as do 2,000 at 300 a second. An attempt whose port was taken again
before its next SYN was overdue had no outcome, and now fails.

**Tried.** Letting the routine matcher take an open `connect` for a failed request's stray call still gave 0 of 50.

**Cost.** One look-up for each unanswered attempt four times a second, and up to 2% of a core. The watermark waits
up to 1.5 s after such an attempt.

**Test.** "an abandoned attempt" in `capture/checks/live.py`, and
`an_unanswered_attempt_whose_port_is_taken_again_has_failed`. The budget has no test.

**Left.** The span still has no end where the socket cannot be seen: in a file, behind the host's own NAT, and in a
container unless it has workers and the agent has `CAP_SYS_ADMIN`. So it is for a wait that no report saw.
