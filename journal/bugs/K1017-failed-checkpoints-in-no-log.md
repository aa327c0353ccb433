# K1017: a failed checkpoint and an unreadable batch were in no log or metric

**Found by** an independent reviewer (a model).

**How it showed.** On full disks no checkpoint could be written for minutes, and no line of any log named one.

**Cause.** Both were logged at debug level, since they are tried again. A failed read for an announcement was not logged at all, and one for a takeover only after two minutes.

**Fix.** All four are counted, and warned of at once and then every 30 s. The age of the last checkpoint is a gauge, since one that hangs on full links never fails.

**Cost.** A node that loses its lease in the middle of a checkpoint logs one more warning.

**Test.** `failed_checkpoints_and_unreadable_batches_are_counted`.
