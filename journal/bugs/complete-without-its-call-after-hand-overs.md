# A request was complete without its stored call (open)

**Found by** the fault simulation, in seeds 1300575 and 10300089.

**How it shows.** Four nodes are restarted in turn and one is replaced, while an agent restarts under a stepped clock. Twenty seconds later one request is complete at 0.99, and its call is stored apart as `parent_not_found`.
Five other traces say `caller_missing` of calls that are stored.

In the second, a callee behind a virtual IP is complete without its stored caller, from three seconds before its one-node cluster grew and was restored.

**Cause.** Neither is traced. Both seeds pass on `5ea3ba6`, which shows nothing, since any change of timing redraws a run.

**Tests.** `known_issue_a_request_keeps_its_call_through_hand_overs_and_a_clocks_step` and `known_issue_a_callee_keeps_its_caller_through_growth_and_a_restore`, expected to fail. They are seeds, so a change may make them pass with the bug still there.
