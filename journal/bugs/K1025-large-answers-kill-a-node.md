# K1025: a few large answers killed a node, and slow readers made all traces late

**Found by** an independent tester (a model).

**How it showed.** Eight Jaeger searches or export pages at once killed a node of 512 MiB. Twenty slow readers took one to 560 MiB, and every trace of the cluster was 30 s late. One trace of 40,000 SDK spans took over 2 GiB in Tempo's route.

**Cause.** 16 answers could be made at once and 512 MiB wait unsent, whatever the limit. Each was built whole as structures, and then again as text. Tempo's route copied a resource of 30 KB for every span.

**Fix.** Traces and unsent answers are reserved in the [node's budget](../memory-budget.md), which lends nothing that would take the node to where linking gives way. Jaeger's and Tempo's lists are encoded an item at a time.
Export pages fit what is spare. Tempo's route gives a resource once for each batch. A turn now ends with its work, and not with its reader.
The eight searches reach 292 MiB, the eight pages 242 MiB and the trace 206 MiB, and all are answered.

**What failed.** At first one trace had to fit in a request's share. A tester (a model) found that 45,000 spans then stopped the export of a node of 256 MiB for good. A request that meets a large trace may now take what the node has free.

**Cost.** On a node of 512 MiB a page has up to about 40,000 spans as JSON, and far fewer beside other readers. Long answers of Jaeger and Tempo state no length. Jaeger's `/api/v3/traces` repeats a resource for each trace.

**Tests.** `pages_that_wait_for_their_readers_leave_room_for_a_whole_export_and_a_search`, `searches_that_do_not_fit_side_by_side_take_turns_and_are_whole`, `spans_that_came_together_share_one_copy_of_their_resource`,
`a_question_keeps_its_turn_and_its_memory_while_it_computes_for_a_reader_who_has_left`, `a_trace_that_passes_a_requests_share_is_still_opened_found_and_exported`.
