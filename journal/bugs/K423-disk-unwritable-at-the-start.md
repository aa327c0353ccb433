# K423, K425 and K431: an agent that started on a full or read-only disk

**Found by** two independent testers (models).

**How it showed.** With no free block from its first start, a cut and a restart left 2,000 of 3,200 spans in no count. With no room for a folder, the agent ended.
On a read-only disk its backlog was neither shipped nor counted, and that whole run later showed as a gap.

**Cause.** The tally never got a block, and its failed writes were dropped. Where it could not be opened, the spool was not read either. Only a read-only disk led to shipping from memory.

**Fix.** The tally is written as it is opened. If that fails it is kept among the notes in shared memory, and moves back at the first start with a sound disk.
So a read-only spool is read and shipped. A folder that cannot be made for lack of room leads to shipping from memory.

**Not taken.** A symbolic link or a file's name needs no block, but does need a writable folder.

**Test.** `the_count_outlasts_a_disk_that_is_full_from_the_start`. The start with no folder is shown only by the tester's script.

**Left.** Shared memory does not outlast a reboot, and an agent with no folder has no tally. The period then shows as a loss, with no count.
