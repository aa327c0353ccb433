# Running CI side by side

## The problem

`.ci/run` took 35 to 47 minutes on 32 cores, one step after another, and most steps wait on real time with a core or two. The aim is 15 minutes, and 5 for the tests once built. **The first is missed, and the second just met.**

## What was done

| Change | Why |
| --- | --- |
| Stages, in which each step that depends on real time has cores of its own | A free-for-all would be quicker, and would fail by starvation |
| `cargo nextest`, with the simulations first | `cargo test` runs one program at a time, and each ends on one long test |
| A network namespace for each check | They shared ports |
| The accuracy cases and the fault scenarios run side by side | None of the first depends on time, and most of the second mostly wait |
| A failed step does not end the run | One run shows every failure |

## Where the time goes

On `410bf271`, with other work on the machine, and with dependencies and the previous release already built. From nothing the builds took 462 s.

| Stage | Time | CPU seconds of its largest steps |
| --- | --- | --- |
| Builds and lints | 338 s | Tests 3,960; release 2,640 |
| Tests, beside the agent's and the small checks | 585 s | Tests 7,920, on 22 cores |
| Real faults, accuracy, browser | 215 s | 990 and 830 |
| Shop, upgrade | 212 s | Processes in a sandbox are not counted |
| Probes, mixed stack, Kubernetes | 87 s | |

That is 24 minutes. All steps together took 17,800 CPU seconds, which is 9.3 minutes of 32 cores.

On `5ac06a1e`, with the machine nearly to itself, the tests took 297 s on 22 cores, and all that follows the builds took 14 minutes, with most tools installed afresh. With the builds from nothing that is about 22.

Two changes followed. Tools are installed while the program builds. And the real faults, which use 3 of their 20 cores, now share those with the tests at the lowest priority, as accuracy shares the small checks'.
On `2e2322a3` that took 923 s, with dependencies built and tools cached: builds 315 s, tests and faults 407, shop 135, probes 66. The stages of tests and of faults had taken about 300 and 215 s in turn. The first change was not timed by itself.

## What went wrong

- **Probes multiply.** Each agent's hooks run for every system call of the machine, if only to return. Eight shops have about 150 agents, and took 52% of all cores in the kernel, against 6% without probes.
  The shops starved, and four of six verdicts named the starved service. All eight now run without probes, as they did, beside two with.
- **A busy disk fails the upgrade check.** Beside several builds, a median acknowledgement took 384 ms, and the longest passed 3 s. That the disk was the cause is inferred; on a quiet machine it passed.
- **A bare `wait` forgets a job's status,** so a later `wait $!` fails. A reviewer found it before a run did.
- **Any change of a batch's size reshuffles every seed.** After a day's merges, four simulated tests that had passed failed. One had stopped staging its scene, one had a wrong premise, and two showed real faults.
  Then both bursts failed, for a third. So the whole simulated suite must run on the very commit that is merged, and a scene should not depend on one seed's luck.

## Not solved

- The sweeps of seeds each start a thread for every core, beside the other tests, and stretch the single long tests to 300 s. They could have a test each, and half of them could move to `.ci/full`.
- The code is compiled twice with optimisation, for tests and for the release.
- The last two stages use under half of their cores, and the whole is still over 15 minutes.
