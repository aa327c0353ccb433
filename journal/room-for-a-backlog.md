# A backlog that does not fit on the disks

Log objects could take all of the disks, and then nothing could be written that would free them. The trial is three nodes with 144 MiB each above the reserve, and 30 s at 360,000 spans a second.
The simulated one has 8 MiB, which is half a minute of its traffic.

| Option | What happened, or why not |
| --- | --- |
| Let only sealing use the reserve | The oldest batches wait for other hosts' batches of their time, which are still in spools and have no room |
| Stop ingest at some share of the disk | The same |
| Let agents ship only 3 s past the horizon, and let sealing use the reserve | Built. The trial sealed for 60 s and then stopped for good, with 61 MiB of log beside 71 of traces. Both simulated runs stopped too |
| Retire a young batch once half of it is sealed | Part of that build. One host with long requests pinned every log object for 12 s, since each holds many hosts' batches |
| Give up the agents that have no room, as after a cut | Not built. It splits traces, and takes a minute each time |
| Limit each agent by its own host's linking, keep a quarter of the reserve for those batches, retire all batches after 2 s, and release the log in the middle | Chosen |

The wrong guess was that the horizon bounds what agents may ship. After an outage of over a minute it has gone on to the present, and every backlog lies behind it. In the simulated run the agents filled the disks within 6 s.

A share of the reserve is needed however early the limit begins, since a burst can fill a small disk between two heartbeats. It is safe because the limit holds whenever that share is used.

The log had been released only from its head. A present that an agent ships ahead of its backlog stays unlinked until all of that has passed, so the whole backlog had to fit.
In `an_outages_backlog_that_is_larger_than_the_disks_drains` the head stays where it is for 100 s, and the log stays under 0.7 MB. Gaps are named only while the disks are short, since the replacement of a lost checkpoint reads the log from its head.

## What a checkpoint copies

Survivors had no limit, and reached 74 MB a checkpoint while sealing stood still. A worker now copies 200,000 at most, and leaves the rest in the log, which the disks bound. While those are short the limit is lifted:
long requests would otherwise pin the log, and could not end without the batches that have no room. Survivors are then bounded only by what the assemblers hold.
