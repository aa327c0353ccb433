# Giving a worker work by what its machine gets

**Problem.** A hypervisor can take half of a machine's processor time, and the victim changes from minute to minute. Most traces pass through every worker, so one such node
[makes most requests late](idle-and-late.md) while the others idle. Hosts did not move during a backlog, and no node was set aside while all were behind. So nothing could end it.

| Option | Verdict |
| --- | --- |
| **Read the machine's stolen time** | Taken. It is known within 2 s, is 0 on a sound machine, and does not depend on the backlog that it causes. It misses an older processor and a quota |
| Compare how busy the workers are | Built as `41b0a3d6`, and not used: see below |
| Set a slow node aside in a backlog too | Taken as a last resort, under half of the median speed. With more, its loss costs more than it gains |
| Move sectors too | Not built. Joins are about a tenth of the work, and a new view sends every open stub again |

The catalog's leader also steps aside when it is robbed. With three of its eight cores stolen, a commit took 190 ms instead of 55.

## Comparing how busy the workers are

A worker's speed was its work over its strain, against the others'. In the simulation, a node left with 45% of its speed made 40 to 46% of requests late without it. With it, that was 52, 38, 1, 1 and 28% in each 10 s.

- It needs a backlog to see anything, so relief took 7 to 15 s.
- In a burst, three of six equal machines were taken for slow, and two stayed so until the load ended. A backlog leaves no spare time in which a speed could recover.
- It once missed the floor of `a_burst_that_fills_the_processors_leaves_a_backlog_that_drains`, and that was never traced.
- Judged by strain alone, workers of one core were 70% busy by chance, and hosts moved in nearly every 7 s.

## What went wrong

- **A nearly idle machine seems robbed,** because slow wake-ups are most of its little time. Stolen time is now measured against at least 40% of all time.
- **A node that came back got a full share,** since a new lease had no reading yet. Its speed now outlasts the lease.
- **A sound node was set aside twice.** Its horizon stood still while it loaded the hosts that it was given on probation. It is now excused for 2 s.
- **A test that slows a node in a calm cluster shows nothing.** That node is set aside within seconds anyway.

## Not solved

- In the simulation, a node loses 60% of its time as a backlog begins at second 13. Without this, about 45% of requests stay late. With it, three builds had 2.1, 13 and 1.1% late in seconds 30 to 60, against a goal of 1%.
  A second wave of 5 s comes 12 to 25 s after the first. It is untraced.
- A node that is slow for another reason than steal keeps its share in a backlog.
- A starved node still stores blobs, joins stubs and answers queries.
