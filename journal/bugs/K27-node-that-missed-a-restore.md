# K27: a learner that missed a restore diverged

**Found by** an independent tester (a model).

**How it showed.** It denied 10 of 10 final traces, came to lead, or panicked.

**Cause.** A restored cluster uses terms and indexes again, and Raft takes equal ids for equal entries.

**Fix.** A starting node holds its applied entry, and the times of the entries in its log, against the leader's. If they differ it joins anew. Only a node that has recovered is believed when it says that another was removed.

**Test.** `a_learner_that_missed_a_restore_never_serves_its_history`.

**Cost and limits.** A leader's answer to a starting node lists its log's ids and times.
