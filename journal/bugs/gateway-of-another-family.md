# Two kinds of attempt behind a dead gateway had neither span nor count

**Found by** an independent tester (a model).

**How it showed.** Of 1,000 attempts at 200 a second, about 490 were in no count if their IPv4 route led through an IPv6 gateway. With an ordinary route and a timeout of
0.1 s, 225 and 283 were in none, and 15 with 0.3 s.

**Cause.** The kernel names a gateway of another family in `RTA_VIA`, and the agent read only `RTA_GATEWAY`. And an attempt whose SYN the kernel has dropped is known only from its socket.

**Fix.** The agent reads both attributes. In one run, 13 of 1,000 were then in no count, against 630 for the earlier program beside it.

**Test.** `an_attempt_is_found_behind_a_gateway_of_either_family`, which was seen to fail first.

**Left.** A socket that comes and goes between two looks leaves nothing to count: `known_issue_an_attempt_that_is_given_up_between_two_looks_is_not_found`.
Looks are 40 ms apart while their budget lasts, and else 250 ms. That this explains all of the short timeouts' figure was not measured.
