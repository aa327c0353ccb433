# K1262: a restored backlog stays pending

**Found by** an independent tester (a model). No fix has been tried yet. Causes are from reading, and none is confirmed by a fix.

**How it shows.** If a backup is taken during a backlog, and its agents never return, much of that backlog is still pending 140 s after the restore. It is counted, and may only be waiting out a longer limit.

**Cause.** Not traced. 0.3.0 has it too.

**Test.** There is none yet.
