# K770: a gap's warning hides a loss (open)

**Found by** an independent tester (a model).

**How it showed.** A restore had lost 200 of 400 spans over 45 s, and their agent had restarted since the backup. An export said only "nothing was captured on h for 321 ms", in 3 of 3 runs. With no restart it named the loss.

**Cause.** `uncaptured` in the API's `sources.rs` tells of losses only if there is no gap. It should tell of both. There was no time for a fix or a test.
