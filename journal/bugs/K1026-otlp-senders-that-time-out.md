# K1026: OTLP senders that timed out stopped captured traces, or killed the node

**Found by** an independent tester (a model).

**How it showed.** With 600 collectors that gave up after 5 s, every captured trace was late for as long as they sent. Twenty that gave up after 0.1 s killed a node of 1 GiB in 30 s.

**Cause.** The turn to decode belonged to the request, and a hang-up gave it back. The job and its body stayed in the queue of the linkers' own threads, which has no limit.

**Fix.** The job owns its turn and its memory, and is left out if its sender has gone before it begins. A request that gets no turn in 3 s is told to try again. Decoding, and the making and merging of parcels, have threads of their own below linking's priority.
A priority does not help under a CPU quota, so decoding also rests three times as long as it works while linking is behind.
With the same 600 collectors no trace was late, and 2,464 posts were taken, against 310.

**Cost.** A node with one or two cores decodes one request at a time, and not two. While linking is behind, a node takes a quarter as much OTLP.

**Tests.** `senders_that_hang_up_queue_no_more_work_than_there_are_turns_and_it_is_left_out`, `decoding_rests_only_while_linking_is_behind`.
