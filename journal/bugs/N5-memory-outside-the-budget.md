# N5, K952, K1217: some memory follows no limit

**Found by** an independent tester (a model). The project already knew of N5, K952. These are still open. Causes are from reading unless figures are given.

## N5

**How it shows.** Labels over a day with a million pods take 13 to 31 s on four cores. Making that day's digests takes up to 1 GiB, whatever the node's limit.

**Cause.** Nothing bounds the making of digests. [Short-lived pods](N5-short-lived-pods-kill-nodes.md) no longer kill nodes.

**Test.** There is none yet.

## K952

**How it shows.** A backlog that does not fit in memory has its traces split and marked. A node whose limit cannot hold its processes' models, every open span and its busiest host's largest batch can still pass it. After a dense backlog, nodes of 256 MiB stayed at 90 to 130% of their limit, and so 30 s behind.

**Cause.** Over 80% of the limit every matcher is flushed after each short step, which costs more than the step and frees little. Over 75% no live window opens (`pipeline/src/linking/work.rs`, `catalog/src/controller/live_windows.rs`). That is only a part of it. One run each, on a shared machine:

| Build | Resident, of 512 MiB | Cores busy | Sealed a second in the dense backlog |
| --- | --- | --- | --- |
| As it is | 400 to 415 | 80 to 90% | 52,000 to 72,000 |
| With no flush | 430 to 455 | 35 to 45% | 48,000 to 68,000 |

So the flush doubles a span's cost and frees about 30 MiB. Without it the credit is the limit, since it follows what is free. Dropping the flush was not kept: it gains no speed, and comes nearer to a kill.
With a limit of 600 MiB, a sampling allocator found 313 MiB live of 470 resident, and no one large part: 43 in the matchers' windows, 38 in their recent responses, about 80 in their engines, and 45 in the assembler.

**Scene.** `memory/small_nodes_stay_behind_after_an_overload`.

## K1217

**How it shows.** A backup or a restore takes a node of 256 MiB to about 300.

**Cause.** The command keeps 256 MiB under way whatever the nodes' limits, and a node holds each blob whole, more than once (`cli/src/backup.rs`).

**Scene.** `operations/backup_and_restore_pass_the_memory_limit`. One run ended:

```
with a limit of 256 MiB the node had 128 before, 332 in the backup and 357 in the restore
```
