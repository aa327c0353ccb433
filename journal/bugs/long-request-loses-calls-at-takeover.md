# A long request lost its calls when its host's owner changed during a cut

**Found by** an independent tester (a model).

**How it showed.** 10 of 10 requests of 45 s were complete with confidence 0.999 and none of their calls, if the owner was killed or drained 4.5 s
into a cut of the agent.

**Cause.** A checkpoint keeps such calls, and no list of open requests. The new owner flushed the calls and could not note whose they were.

**Fix.** A linker that has had no batch notes the process and the time of each call that leaves. Any request of that process that was open then is
marked `calls_missing`, and the calls `parent_missing`.

**Tried.** Only thought through: keeping the open requests in the checkpoint, which needs a new format and marks the same requests.

**Cost.** A request that was open then and made no call is marked too.

**Test.** `a_request_is_named_if_a_call_left_while_it_was_open_and_unknown`. The tester's script finds 0 of 10 after a kill and after a drain.
