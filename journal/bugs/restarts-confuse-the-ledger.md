# A second restart showed a false loss, and a crash loop a clean stop

**Found by** an independent tester (a model), on the code with the first fixes.

**How it showed.** An agent that was restarted twice during a long backlog had 5,300 spans shown as `spool_lost`, and later none. One that was killed again within 0.2 s of its start showed as `stopped` for good.

**Cause.** A stream was taken for abandoned if any other was heard 60 s later, even an older one that it waited behind. And a start sent the end of the crashed stream before anything of its own.

**Fix.** Only batches of a running stream show that earlier ones are gone. An agent's first request is of its new stream.

**Cost.** One more request at a start. Older agents can still show as `stopped`.

**Tests.** `a_stream_that_waits_behind_an_old_one_is_not_taken_for_lost_after_a_further_restart`, `a_new_start_is_heard_of_before_the_end_of_the_stream_that_crashed`.
