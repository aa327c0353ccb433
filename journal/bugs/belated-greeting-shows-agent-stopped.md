# A belated greeting showed a running agent as stopped

**Found by** reading, after the fault simulation showed a running agent as stopped on seed 1000020, with restarts of the agent and an overloaded leader. That seed had moved on, so the cause is shown only by the test.

**Cause.** The running stream was the last that was heard before it had ended. A slow node can commit an earlier start's greeting after the present one's, and that stream's end then closed the host.

**Fix.** The stream with the latest cut must have ended too.

**Cost.** A host whose last start never got an answer, with a clock that is behind, can show as silent after a clean stop if an earlier spool was lost.

**Test.** `an_earlier_start_that_is_first_heard_after_the_present_one_does_not_close_the_host`.
