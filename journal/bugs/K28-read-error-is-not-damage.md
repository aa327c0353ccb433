# K28: any read error marked a sound blob as lost

**Found by** an independent tester (a model). A node that was short of descriptors for a moment advised `write-off`, which deleted up to 1,355 of 1,369 traces.

**Cause.** Every error of a read marked the copy as damaged.

**Fix.** Only a wrong checksum, a short file or a missing one does. The scrubber rewrites a copy that it cannot read for another cause, so bad sectors are still replaced.

**Test.** `a_copy_that_cannot_be_read_for_a_while_is_not_lost`, on a simulated disk, so it does not depend on luck.

**Cost and limits.** A last copy on a bad sector is never called lost until its file is deleted.
