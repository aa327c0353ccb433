# Two exports with one `--state` each sent everything

**Found by** an independent tester (a model), by reading.

**How it shows.** A run from a timer that overlaps the one before begins at the same place, so the collector gets every span twice.

**Cause.** Nothing locked the file.

**Fix.** A run holds a lock on `FILE.lock`, and a second one is refused. The kernel frees it if the first is killed.

**Cost.** One more file beside the state.

**Test.** `two_runs_never_share_a_saved_place`.
