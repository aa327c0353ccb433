# K1214, K1215: a cluster stops when its disks fill

**Found by** an independent tester (a model). No fix has been tried yet. Causes are from reading, and none is confirmed by a fix.

## K1214

**How it shows.** A backup that is refused on full disks keeps its lease for a minute. If it is retried more often than that, a lower budget frees nothing and no span is taken.

**Cause.** `begin_backup` leaves its lease open when its own renewal refuses, and the command returns before it ends the lease (`node/src/backup.rs`, `cli/src/backup.rs`).

**Scene.** `operations/refused_backup_keeps_full_disks_full`. One run ended:

```
150 s after the order no backup runs, and /ready says: the nodes' disks are full: add room, or lower the budget with `reqpath cluster retention`
```

## K1215

**How it shows.** A backup whose `--from` names only the witness does not let go when the disks fill, so the cluster takes no spans while it runs.

**Cause.** The renewal asks whether a put of this very node has found the disks full, and a witness makes no puts (`node/src/backup.rs`).

**Scene.** `operations/backup_through_a_witness_never_lets_go`. One run ended:

```
80 s after the disks filled the backup still runs, and /ready says: the nodes' disks are full: add room, or lower the budget with `reqpath cluster retention`
```
