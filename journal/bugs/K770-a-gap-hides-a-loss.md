# K770: a gap's warning hides a loss

**Found by** an independent tester (a model).

**How it showed.** A restore had lost 200 of 400 spans over 45 s, and their agent had restarted since the backup. An export said only "nothing was captured on h for 321 ms", in 3 of 3 runs. With no restart it named the loss.

**Cause.** `uncaptured` in the API's `sources.rs` told of losses only if there was no gap. A gap also hid the notice of requests that a later loss cut off.

**Fix.** A gap and a loss are separate entries of `partial_because`. An overview's headline still names one reason for giving no all-clear, above a banner with all.

A second tester then got a false warning of lost spans at each clean restart, which is both a gap and a loss that is up to 40 ms longer. So a loss that a gap of its host covers, to within 100 ms, is left out.

**Test.** `a_gap_in_capture_hides_no_loss`.
