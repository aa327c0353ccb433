# K59: open requests were sealed complete without their calls

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** A host that could not ship for 8 s had its open requests sealed complete with no calls, and the wrong service was blamed.

**Cause.** A flush sent their calls off and forgot the requests, which later came as new.

**Fix.** The linker remembers the requests that it let go of (`Robbed`), checkpoints keep them, and they are marked `calls_missing` with no confidence.

**Left.** Two agents that run under one name share a linker, and still get requests sealed complete without calls: 73 of 476.

**Tests.** `a_request_whose_call_left_without_it_is_named_when_it_comes`, `a_request_whose_calls_were_given_up_is_not_complete`.

**Cost and limits.** A request that made no call is marked too. If the owner dies between the flush and the checkpoint that this asks for, the mark can be lost.
