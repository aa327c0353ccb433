# A CI whose verdicts do not depend on the machine

## The problem

`.ci/run` took 30 minutes, and refused three of five submissions, two of them for real bugs. So retries would hide bugs.
The live shop was the worst bargain. It had all 32 cores to itself for about 9 minutes, a starved service is a true incident, and its floors had been eased twice ([K676](bugs/K676-busy-shop-saturates-express.md)).

## The shop from recordings

| Option | Verdict |
| --- | --- |
| Stay live, with wider excuses | An excused run judges nothing |
| Replay packets through the agent | Probe events cannot be replayed, and the packets are far larger than their spans |
| Judge recorded spans by `reconstruct --live` and `view` | Taken. The floors are the original ones. The agent and the cluster are left to `mixed`, `agent`, `probes`, `faults` and `.ci/live-shop` |

The recordings are of `0bafb08d`'s agent. A change to the agent does not show in them until they are made again.

**Every attempt.** A run was kept if the harness's own measures said that it was the declared one, whatever its score. The machine had a load average of 60 to 130 from builds.

| `busy` | Web waits for a core | A tenth react after | Web's links from timing alone | |
| --- | --- | --- | --- | --- |
| No probes, `nice -n -10` | 46% | 33.5 ms | 72.3% | Starved |
| The same, with each session's group raised too | 34% | 18.7 ms | 83.1% | Starved |
| The same, with a slice of 0.1 ms, twice | 41%, 36% | 26.5, 17.5 ms | Not scored | Starved |
| No probes, builds kept to other cores and under `SCHED_IDLE` | 2% | 3.4 ms | 95.9% | **Kept** |
| Probes, beside builds | 32% | 100.9 ms | 25.9% | Starved |
| Probes, builds kept away | 3% | 9.5 ms | 90.8% | **Kept** |
| Probes in the recording agents only, beside other work | 25% | 28.0 ms | 71.0% | Starved |

The kept run with probes has the hooks of 34 agents in each system call, and passes its floor from timing alone by only a point. Cutting its times to microseconds moved it from 90.8 to 91.2%, which shows how much of that point is chance.
Of the 16 headline runs, the two healthy ones without probes were void at first, and were staged again alone, as the harness does.

**A wrong guess:** that `nice` would protect the shop. With `sched_autogroup_enabled`, each session is a group of equal weight, and the harness starts every program in a new session.
Raising those groups helped little, because a woken service finds no idle core, and queues behind another service. Only a core that runs nothing but `SCHED_IDLE` tasks counts as idle.

**Size.** `busy` has 216,000 spans: 10.8 MB as gzipped lines with their truth, and 1.6 MB as columns of differences under xz. All 18 runs take 11 MB, over half of it the times.

## The stages

- Tests that read no real clock are most of the work. They start as soon as they are built, under `SCHED_IDLE`, and so fill the cores that the end of the release build and the live checks leave empty.
- Each seed is a test of its own. A sweep used to start a thread for every core, beside the other tests.
- `probes`, `mixed`, `upgrade` and `tls` judge timing, and keep their quiet stages.

## A guest that panicked while it booted

One run of `kernels` failed 0.7 s into the boot of Linux 6.12, before any code of ours. The panic was in `kmalloc`, just after a `cmpxchg16b`. `EFLAGS` was `c103ab42` and `RDI` ended in `c103a940`: the flags held a pointer.

qemu 7.2 calls that instruction's helper without first storing which operation last set the flags. The helper then takes that operation's operand for the flags themselves. The next arithmetic overwrites them, so only an interrupt in between is fatal.

| Tried | Result |
| --- | --- |
| Eight guests that each made and closed a million pipes, half of them without the instruction | No panic. Chance alone does not show it |
| `popf`, `add`, `xor`, `cmpxchg16b`, `pushf` in a guest | Right flags, `246`: the emulator had dropped the operand as dead |
| The same, with a load from memory after the `add`, as in `kmalloc` | **Flags of `12340242`, from the operand `12340000`** |
| The same with `-cpu max,-cx16` | The instruction is illegal, and the kernel boots without it. **Taken** |

A newer qemu would do too, but Debian 12's is the one that most machines have.
