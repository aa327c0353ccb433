# A host that had only greeted was 57 years late

**Found by** the project itself, in the output of a tester's script.

**How it showed.** Reads said "1 agent is late by 1799340462 s".

**Cause.** A greeting has no watermark, so the lag counted from zero.

**Fix.** Until its first batch, a host's lag counts from when it was first heard.

**Cost.** None.

**Test.** `a_host_that_has_only_greeted_is_behind_since_then`.
