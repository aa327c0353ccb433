# An agent was called silent because its host's checkpoint was out of reach

**Found by** the fault test `no_agent_is_blamed_for_blobs_that_stay_out_of_reach`, after other fixes had changed its timing.

**How it showed.** Three of six nodes were paused for 150 s. Of the traces that were sealed when the others gave up waiting, 214 said `agent_silent` of a prompt agent.

**Cause.** A host whose batches cannot be read is named a minute before the horizon leaves it behind. A group that could not be taken over was named only at that moment.
The horizon then leapt 23 s in 0.1 s, and the name travels with a pulse, so the other seats had not heard it.

**Fix.** Such a group is named after half the wait too, and is given up only at a later try.

**Tried.** Nothing else. A pause that a next owner wrongly told was the first guess; a print of each blame ruled it out.

**Cost.** None seen.

**Test.** The same test, unchanged.
