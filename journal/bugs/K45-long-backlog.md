# K45: a long backlog took an agent past its memory limit at every start

**Found by** an independent tester (a model).

**How it showed.** With 2.6 and 3.3 days of empty batches, each start passed 256 MiB before its greeting.

**Cause.** Recovery put over a million batches in a tree, and then copied them into a growing queue, at over 300 bytes
each.

**Fix.** They go into one vector, of under 100 bytes a batch, which is sorted in place and becomes the queue.

**Test.** The tester's script, which measures a real agent. The project's tests cover what is recovered, but not the
memory.

**Cost.** None.

**Left, and not taken.** Memory still grows with the number of batches, so a quiet host with a larger `--spool-mib`
needs a larger limit.
