# K677: checks of real time failed beside the tests

**Found by** `.ci/run`. The step that ran `tls`, `s3`, `s3-faults` and `browser` in turn failed in three runs of three. Two were K674. The third's log was cut, so its check is unknown.

**What was tried.** Four runs each of `browser` and `tls` on four cores, while the others were full. `browser` passed all. `tls` failed once, in `parents in tasks`:
of 600 calls of an asyncio relay, 16 were observed under another request and 16 under none. Six other such runs had no wrong call there, and up to 24 under none.
Nor had 17 rounds beside six busy loops on its four cores. That is not traced.

**Cause,** for the rest. Those checks had first call on their cores, but the workspace's tests filled every core at the lowest priority.
That is a guess: the four passed once they had stages of their own. Even then none of the 1,000 short launchers had its uprobes in time, and 133 of the 150 long ones had.

**Fix.** The checks that judge timing have stages without the tests. Loads, limits and verdicts are unchanged.

**Cost.** About two minutes of CI.
