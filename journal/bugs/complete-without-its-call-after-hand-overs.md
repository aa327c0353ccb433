# A request was complete without its stored call (open)

**Found by** the fault simulation, in seed 1300575.

**How it shows.** Four nodes are restarted in turn and one is replaced, while an agent restarts under a stepped clock. Twenty seconds later one request is complete at 0.99, and its call is stored apart as `parent_not_found`.
Five other traces say `caller_missing` of calls that are stored.

**Cause.** Not traced. The seed passes on `5ea3ba6`, which shows nothing, since any change of timing redraws a run.

**Test.** `known_issue_a_request_keeps_its_call_through_hand_overs_and_a_clocks_step`, expected to fail. It is a seed, so a change may make it pass with the bug still there.
