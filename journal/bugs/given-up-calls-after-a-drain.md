# After a drain, callees lost the calls that had given them up

**Found by** an independent tester (a model), as two finds.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Callees that ran on for 55 s passed for users' requests, complete and sure: 31 of about 80 | A book kept given-up calls for new seats for 30 s, and a seat for 2 minutes | Both keep them for 2 minutes |
| A callee said `caller_missing` of a caller that had left in the middle of the answer | Only a call with no byte of an answer counted as given up | Its outcome decides too |

**Tests.** `a_next_owner_tells_once_of_the_given_up_calls_…` and `a_call_that_was_left_in_the_middle_of_its_answer_is_kept_too`.

**Cost.** A host with steady timeouts has up to four times as many such calls in its checkpoints, and still at most 2,000.

**Left.** Beyond [those bounds](K241-node-loss-denies-stored-callers.md), a callee behind a NAT that users pass too is taken for a user's request.
