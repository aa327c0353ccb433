# Saying why, as well as where

**Problem.** A stopped process, a sleep and a dropping firewall all read "adds N ms". The kernel knows of CPU wait, quotas, pressure, kills and retransmissions, and none of it left the host.

## Where to keep it

These were weighed on paper, and only the last was built.

| Option | Verdict |
| --- | --- |
| A time series for each instance and second | No. It needs a store, a retention and a repair of its own, and a join by time across clocks |
| In the agents' [check-ins](rollouts.md) | No. A node's restart would lose it, so a past incident could not be explained |
| Amounts as numbers on each span | No. They differ from span to span, and would cost bytes on all of them |
| **One byte of flags among a span's repeating facts** | Chosen. It costs nothing where it is absent, every format carries it, and it lasts as long as its trace |

The price is that amounts are lost: a page gives the share of requests that met a strain, and not how strong it was. No roll-up counts the flags, so the verdict samples traces.
It first reads the 40 worst, and stops there if none is strained.

## What the agent reads

A sum over all threads' `schedstat` would be a read for each, and a JVM has hundreds. So up to four threads that have lately served spans stand for all, and the test is a ratio: they waited as long as they ran.
That alone marks every idle thread, which runs for microseconds, so the wait must also be 1 ms a turn.

A victim's control group is often deleted with it, so `memory.events` is no use. A kill is the host's `oom_kill` rising as a watched process ends.

## What the first live run showed

`.ci/strain` harms five services at once, each in one way. Three were right at once: a noisy neighbour, lost packets, and no sentence for a sleep.

- The quota read "waited for a processor". The agent had found the process's control group once, before the check moved it. It now looks again every 20 s.
- The kill gave no sentence. The wrong guess was that it would be on failed requests of the culprit, but a dead service has none: only its callers' calls fail. The first spans after the onset are now read too, which are its host's marks of refused connections.

A review by another model found two more faults. An agent in a container read each workload's own `/sys/fs/cgroup`, where that could have put a pipe and stopped the capture; it now goes without.
And a process that had exited up to 15 s before somebody else's kill passed for its victim.

## An hour of calm

nginx and three Python processes served 52,787 requests, with an agent each. The verdicts of the last minute and the last five were asked every 20 s: all 360 were calm, with no cause, and no incident opened.
The machine was not calm. Its load went from 8 to 279, and some task waited for a processor 79% of the time, at the median. The services had a higher priority than most of that: the last in the chain waited for 1 to 38% of its running time, and a minute's mean stayed at 12 to 14 ms.
Under 1% of their requests were marked `io_pressure`, which was the machine's, as they had no group of their own.

## What it costs

Samples of a release agent's CPU for 60 s, by whether `StrainMeter` was on the stack. Each instance was an nginx with five requests a second. The machine's load was 137.

| Share of a core | 5 instances | 200 instances |
| --- | --- | --- |
| Strains | 0.19% | 1.0% |
| Of that, whether each instance still lives | 0.025% | 0.63% |
| Check-ins | 0.013% | 0.013% |

The aim was 0.2% in all. I had taken the cost not to grow with the host, but every instance's life is checked at each report.

## Agents in containers

In a cgroup namespace, another pod's group is named `/../../pod/app`, and the container's own `/sys/fs/cgroup` does not reach it.

| Option | Verdict |
| --- | --- |
| `setns` into the host's namespace | No. It needs `SYS_ADMIN`, and still a mount |
| Read through `/proc/1/root` | No. It needs no manifest, but the manifest would then not show what the agent reads |
| **Mount the host's hierarchy, and find the agent's own group in it** | Chosen. That gives the names which `..` hides. The mounts come from `mountinfo`, so no path is fixed any more |

`.ci/strain` now has a second round, with agents in a cgroup namespace. The earlier agent read a quota there as "waited for a processor", and said nothing of a throttled disk.

- All eight scenes were first in one round. The verdict then named no culprit for three or four of them, by its rule for a machine on which most services slow down together. The second round has calm services for that reason.
- A memory limit under a file of 24 MiB first read "waited for its disks". The kernel had counted 25% of I/O pressure and 2% of memory pressure, since pages that are evicted before their second use are no working set. With a limit that is lowered under a warm cache, it reads "waited for memory".
  The threshold was left alone: any reader of large files has a little memory pressure.

Not tried live: cgroup v2's quota, since the test machine gives the CPU controller to version 1.
