# K1213, K1218: a restore, `init` and `remove` go wrong at their edges

**Found by** an independent tester (a model). No fix has been tried yet. Causes are from reading, and none is confirmed by a fix.

## K1213

**How it shows.** A backup that is larger than the new disks cannot be restored, even with `--accept-data-loss`. None of its traces can be read.

**Cause.** The budget is looked at only once all is copied (`finish_restore` in `node/src/backup.rs`). Until then a full disk is fatal, and nothing may expire.

**Scene.** `operations/restore_onto_small_disks_cannot_accept_loss`. One run ended:

```
no restore: reqpath: cannot store a blob: node 6: the disk is full, but for its reserve; node 5: the peer refused: the disk is full, but for its reserve; node 4: the peer refused: the disk is full, but for its reserve
```

## K1218

**How it shows.** After a restore, `cluster remove` says "Done." for a node's former id, and removes nothing.

**Cause.** Any id that was ever used counts as an order that is given again, and a restore inherits those ids (`node/src/operator.rs`).

**Scene.** `operations/remove_says_done_for_an_id_of_the_old_cluster`. One run ended:

```
it says 'Done.', and 3 of 3 nodes are members
```
