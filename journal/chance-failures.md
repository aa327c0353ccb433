# Why whole runs of CI failed by chance

## The problem

Nearly every second run of `.ci/run` failed, each time in another check. Retries would hide real faults, so each failure was made to repeat and traced.
The machine had a load average of 80 to 240 on 32 cores throughout, far above CI's. A failure counted as a race only if it could be staged without that load's help.

## What was found

| Check | Cause | How it was shown | Mend |
| --- | --- | --- | --- |
| `alerting` | **The product.** A hedged fault of 15 s made no incident if it began 4 to 6 s into a roll-up's step | 2 of 4 runs failed. The same load at 15 phases of the step gave none at 3 | In the product. Then 17 of 17 phases, and 14 of 14 runs |
| `browser`, incidents | **The product.** One to three last failures in a new step cost an incident its all-clear | 1 of 2 runs, then 1 of 31 phases | In the product. Then 40 of 40, of which 31 were near that phase |
| `browser`, health | Its node listened for peers on a port of the live shop's, which another file runs beside it | An earlier run's log | One table of ports |
| `browser`, two pages | A page that took 1.5 s to load rests 30 s, which is as long as a test waits. A leap of a running clock may do the same | Inferred from two timeouts and the code | One test holds the page's clock. The other opens its page once the agent is late |
| `browser`, demo | It clicked a link while a filter replaced the page | 1 of 12 runs; the cause is inferred | It waits for the filtered page |
| `secured::` | A second after the load, its stopped agents rightly turn "never seen" into "not found, but nothing was captured" | Searches every half second after the same load | It asks about the time in which they ran, and that no later answer speaks of a key |
| Tests of credentials | A stall of 1.5 s ends a handshake, and one of 2 s a connection whose buffer is full | See below | The clock is held |
| `hand-offs`, Apache's client | A deadlock in the test's service | See below | The pool has no limit |
| `hand-offs`, .NET | A race at each new connection. One run of CI came within 2.5 points of its floor | 1 of 3 runs failed. See below | Open |

**The wall clock's phase is a hidden seed.** Both faults of the product depended only on where a run fell in steps of 10 s, so three passes said little.
A check that waits for a verdict should be swept over the phases once. The browser's test was at first given a fixed phase, which would have hidden the fault.

## The frozen Java service

With no agent and no probe, it froze in 1 of 4 runs with a pool of 4,000, and at once with 1,000. In the dump all four carriers are pinned in `AbstractConnPool.getPoolEntryBlocking`,
which waits inside a `synchronized` block. Every connection belongs to a virtual thread that needs a carrier to return it.
A pool of 12,000 was enough for 500 users with 20 calls each, and 12 runs did not freeze. With no limit that no longer depends on the load.

A wrong guess: that the pool's lock could deadlock as well, with every carrier pinned behind an unmounted thread. By reading it cannot, as the last carrier finds the lock free.

## Stalled handshakes

The test process was stopped up to 14 times at drawn moments, 80 times over.

| Design | Failed with stops of 1.7 s | Of 3 s |
| --- | --- | --- |
| One try | 33 | 62 |
| Five tries if a call took over a second | Not measured. It also forgives a handshake that hangs | |
| One try, with the runtime's clock held | 0 | 24 |
| The same, also for HTTP, and with 1 MiB sent once where it was sent by every call | | 3. **Taken** |

The kernel's user timeout closed those 21: it takes a peer that leaves its buffer full for 2 s for dead. The last three are probably the wait for a greeting, which runs on another runtime.
Longer limits in the product would end all this, but also change how soon a paused node is given up, which no stall in a test justifies.

## First requests in .NET

Of `aspnet10`'s wrong links, 96 to 502 a run were of connections' first requests, and at most 41 of later ones. Probes miss the calls of a request that is there before Kestrel first reads, and scheduling decides how many are.

| Option | `aspnet10` | `bookings-aspnet10` | |
| --- | --- | --- | --- |
| As it was, with floors of 93% | 95.0 to 99.3%, and from 91.1% with a staged stop of 1.3 s | 97.1 to 98.7%, and once 83.5%, at a load average of 212 | |
| Let the thread's context vouch for such a call | | | The real mend, and not tried |
| A longer run, or no score for the first second | | | Dilutes or drops the case |
| 400 of the 500 users connect ahead | 98.9 to 99.9%, and from 94.6% with the stop | 97.5 to 98.3% | The first attempt. Its floor of 97% was not safe |
| 480 do, with floors of 97 and 95% | 99.4 to 100% in 10 runs, 5 with the stop | 97.2 to 98.2% in the same | Taken back |

That last design (`a585ae1b`) kept the old load only with a floor of 70%. A second reader rejected it as a loosened check, and the load and floors are as they were.
I first took `bookings-aspnet10` for steady, on 24 runs. In its bad run later calls went unobserved too, perhaps because 256 scans in vain make scans rare.

## What was only starvation

Two of the benchmark's planted tracers failed at `nice 19` under that load, with answers that took 15 s. They need about a third of a core each.

## Downloads

Direct requirements were pinned, but not what they depend on, nor conda-forge's packages. Those now are, in `.ci/versions` and by a date for npm. Debian's packages and the guests' kernels still follow its stable release.

## A backlog that rested after its agents had stopped

`a_burst_that_fills_the_processors_leaves_a_backlog_that_drains` is seeded, but any change of a message's size moves its course. One such course sealed 3,298 spans a second in its last ten seconds of backlog, where 3,350 are asked.
The first guess was one of the last three changes to the pipeline. Without each of them the course was the same to the span.

A row for each second showed the cause. The agents stop at 85 s, and only hosts with live agents count as behind. So the controller took the backlog for drained, and opened a shorter live window before closing it.
A new live window makes the backlog pipelines rest, and they sealed nothing for 4 s. The older course had only been further along by then.

| Option | Spans a second from 90 to 100 s |
| --- | --- |
| As it was | 3,298 |
| Keep the live window while a backlog lies before it | 3,779 |
| **With no live agent, close it without shortening it** | 4,402 |

What is left of the dip is the stretch that the live pipeline had sealed, which the backlog pipeline links again.
