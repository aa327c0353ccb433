# A machine from a running host's image had that host shown as stopped

**Found by** an independent tester (a model). `5935a2f` has it too.

**How it showed.** The original was `stopped` while it went on shipping, and stayed so after it was killed, so no alert could fire.

**Cause.** The new machine finds the original's stream in its spool, and ships it as ended. Nothing took an end back.

**Fix.** A stream that is done runs again when it brings a new batch that was cut after it was last heard, or has more spans than were taken of it.

**Tried.** Any new batch is not enough: one whose pack was lost can come again after a true end.

**Cost.** None. The host shows as stopped until its next batch.

**Tests.** `a_host_runs_on_though_a_machine_from_its_image_has_ended_its_stream` and `a_shipment_from_before_its_end_does_not_open_a_stream_again`.
