# K628: after a restore, callees called a prompt agent silent

**Found by** seeds 90700019, 90700022, 90700025 and 90700037, each with a long restore.

**Cause.** A call was open at the backup, and its end was lost. Its agent had stopped a minute later, and the backlog brought that farewell before the callee's grace was over. A stopped agent was blamed before it was asked whether the call had vanished.

**Fix.** If the call has vanished and its host has reported past the callee's deadline, the callee says only `caller_missing`.

**Test.** `an_agent_that_stopped_long_after_its_call_vanished_is_not_called_silent`.

**A vanished call may be sealed.** In `lose-at-busy-load` on a busy machine, 59 callees said `caller_missing` of calls that had been sealed before a node's loss. That run was not traced or repeated.
By reading, a next owner announces such a call again as open, and a sector's new seat does not know that it is sealed. So a callee whose deadline lies before the view says `caller_apart`, which holds after a restore too.
The test is `nor_is_that_call_denied_if_an_earlier_worker_may_have_sealed_it`.
