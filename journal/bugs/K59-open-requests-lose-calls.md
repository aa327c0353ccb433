# K59: open requests were sealed complete without their calls

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** A host that could not ship for 8 s had its open requests sealed complete with no calls, and the wrong service was blamed.

**Cause.** A flush sent their calls off and forgot the requests, which later came as new.

**Fix.** The linker remembers the requests that it let go of (`Robbed`), checkpoints keep them, and they are marked `calls_missing` with no confidence.

**Two agents under one name** still got 73 of 476 such requests after that. They share a linker, and each batch lists only its own agent's open spans. A round of several batches goes by the last
one's list, so a request could end without ever having been seen open. Now each batch goes as far as the slowest agent has come, with what each had finished and had open by then (`linking/namesakes.rs`).
All 478 requests of the script are whole. A request that one batch of a round lists and the last does not is marked in any case.

**Tried.** A linker for each stream was weighed and not built: progress, clocks and addresses all go by the host's name, and a stream's first batch does not tell a restart from a namesake.
Marking alone left 2 of 80 requests short in the unit test, since the matcher learned from the robbed ones. Joining only the open lists, without holding back the faster agent's spans, left 37 of 80 short with clocks 3 s apart.

**Tests.** `a_request_whose_call_left_without_it_is_named_when_it_comes`, `a_request_whose_calls_were_given_up_is_not_complete`, and those in `namesakes.rs`.

**Cost and limits.** A request that made no call is marked too. If the owner dies between the flush and the checkpoint that this asks for, the mark can be lost. Namesakes share one clock offset, and when one dies the other's spans wait for 6.5 s.

**Namesakes that stall.** An independent tester (a model) made one of two such agents 4 s late, and had the other cut 3 s as one batch: 25 traces in 10 stalls were complete without their calls. A batch was passed on whole as soon as
the slowest agent had reached its beginning, so the linker got calls from seconds past its watermark. It is now split at that watermark, into the batches that its agent would have cut. The test is
`also_if_one_is_late_and_the_other_stalls_and_cuts_seconds_at_once`: 4 of 80 requests lacked calls before, and none does now.
