# Java and .NET in idioms that the rules had not met

## The problem

Two of nine new Java services missed 97% ([hand-offs](hand-offs.md#services-in-other-idioms)), .NET from packets had no margin over 90%, and the probes cost 18 to 62 µs a call.
All figures are for 500 users on four cores of a shared Intel Xeon virtual machine with Linux 7.3, whose load average was 75 to 220 on 32 cores. A pair is a slow callee; saturated.

## The two misses

**An executor's lapses.** The last guesses were lost credit and a slow agent. Mine were a reset of the rules and a burst of failures. All were wrong.
Four runs at once on four cores showed it in 6 of 8. Each lapse took only the pool's calls, and most lasted 1,200 to 1,600 of them, which is about 20 scans.
A scan lists each object once, and in a shallow stack the scan from the top had listed the task first, where it is no root. Only a collision in the table of seen objects let it through.
A service with a bare socket was meant to fail always, and did not: a process's first 256 scans are enough for a collision. So there is no test but the live one.

**A fan-out from Netty's loop.** The loop loses its core in mid fan-out, and the first calls are answered before anything waits for them.

| Option | Verdict |
| --- | --- |
| Births on a loop, by what it read last | Not built. It takes a timer's calls, and does nothing for a fan-out after a first call |
| What the maker's stack holds now | Not built. It needs the owner of each buffer in the kernel, and a timer's call fits just as well |
| The next awaited task in the heap | Not built. A fan-out that is early as a whole would go to the next request |
| **The same, at a distance that has joined concurrent calls of one request** | 93.4% to 99.4%, saturated. Nine in ten siblings came within 49 ms of the reply, so the watermark waits up to 300 ms |
| That with doubts up to 0.25 and a prior of half a pair | About 45% of the doubtful links were wrong, since rare distances pass by chance. The limit is 0.1, with a whole pair |
| That as soon as a batch is cut | 1.0 and 2.7% of calls got a wrong unsure parent that a later waiter would have put right. A call that is still out now needs a doubt of 0.02 or less |

A larger cause showed only later. The probes walked again as a reply was read, but the rule had dropped the call at that read, one event earlier. So that walk had never counted.
Mending it took observed parents on Tomcat with `sendAsync` from 77% to 99.6%. The sibling rule was measured before that, so its share of the gain is now smaller: 2.4% of one saturated run's calls and 6% of a slow one's went by it alone.

Ruby had a like miss, which showed in 1 run of 5. A kept thread whose first wake-up was not seen passed for a server ever after, and lost 6% of the calls.

## Three rounds of new services

`Clinic` and `Billing` were each written before they were run, by the author of the rules. The third round ran their servers and styles in combinations that had not been run. These are the first results.

| Round | Service | Links right | Cause of a miss |
| --- | --- | --- | --- |
| 1 | Tomcat, a cached pool, `HttpClient` | 99.7; 99.5 | |
| | Tomcat, virtual threads, OkHttp | 100; 100 | |
| | ASP.NET Core, a middleware and a retrying handler | 100; 99.8 | |
| | Puma | 99.5; 99.4 | The saturated run was later, as the service had not started |
| | Jetty, stages on a pool | **96.5**; 99.9 | The lost second walk. 1.2% of its sure links were wrong |
| | Tomcat, `sendAsync` | **92.8; 86.7** | The same |
| | Netty, `sendAsync` | **95.4; 92.3** | The same |
| | Jetty, `ForkJoinPool` | **51; 6.6** | Classes that the table lacked |
| | Netty's promises | **56; 56** | The same |
| | Netty, handlers in an `EventExecutorGroup` | **15; 0.2** | No future. Not mended |
| 2 | Java 8, Jetty waits for a pool | 99.5; 100 | |
| | Netty, handlers by `submit` | 100; 100 | |
| | Java 11, Netty, stages on a pool | 100; 100 | |
| | Jetty, Netty's client | 99.3; 99.9 | |
| | Java 11, Jetty, handlers by `submit` | **95.9**; 100 | Places of two kinds of stack in one list, and moved copies |
| | Jetty, stages on a pool that wraps its tasks | **52; 17** | Once compiled, the task lay just beyond the 4 KiB that were searched |
| 3 | Java 8, Jetty, stages; the same by `submit` | 100; 100 each | |
| | Netty's server and client | 100; 100 | |
| | Tomcat, stages on a pool | 99.9; 100 | |
| | Netty, stages on a pool | 97.5; 99.9 | |
| | Jetty, `sendAsync` | 99.8; **94.9** | Early calls that no sibling named, probably as the makers' buffers are small. Not mended |
| | Java 25, Tomcat, `ForkJoinPool` | **23; 47** | A bit that 25 sets in a running task. 5% of its few sure links were wrong |
| | Jetty's threads start and join virtual ones | **69; 56** | Joined one by one. Not mended |

So 4 of 10, 4 of 6 and 5 of 8 held 97% at first sight. Every run under 90% was flagged. A table of classes does not carry over to an idiom that it has not met, and a fourth round would probably find more.

## Stale words

| Source | Showed as | Remedy |
| --- | --- | --- |
| A word from before a collection points to a future's old copy, which never finishes | 0.3% wrong parents, all within 0.6 s | Such a copy has a forwarding mark |
| A thread that waits holds the future that it waits for, and that place is learned | The second walk leads back to its own thread: 48% of a loop's calls | Such a place is forgotten |
| Completing a future leaves words that point to those which still wait | 3% of the calls of a task that gives no root go to an earlier task's request | Nothing tells them apart. A pool's links are unsure while over 15% of its calls have no root |

A `Runnable` as a root was not built. It has no state that says that it runs, and a thread's own wrapper would hide the tasks. Netty's context as a root is worse: a stale one names a request that is queued on the same thread, and containment passes that.

## The cost

Samples of the relay's stacks, single runs, in µs a call. The programs that walk heaps are what the prototype's figures hold.

| Relay | All probes before | Walks and uprobes | All probes with one read for each object |
| --- | --- | --- | --- |
| Puma | 13.3 | | 8.2, from fewer look-ups of threads |
| Netty | 17.1 | 14.1 | 9.3 |
| ASP.NET Core | 19.0 | 14.4 | 9.0 in walks; other agents spoiled the total |
| Tomcat, virtual threads | 12.2 | 7.4 | Spoiled likewise |
| Tomcat, an executor | 19.2 | 11.1 | 15.8 |
| Netty, `sendAsync` | 29.3 | 24.2 | |

A read of user memory costs about 45 ns whatever its size, and a walk makes one for each field. **One read of 64 bytes for each object was built and taken back** ("Read each object of a walk once"), with a place for each thread.
Linux 6.1's verifier gave up at a million steps, and with no branches in the step its stack was 32 bytes too large. A version with one list of places and no class on the stack passed both verifiers, but broke .NET. It was not kept.
What stays is a stage's dependent before its function, Puma's gain, and on .NET no read at address zero, whose faults took 2.4 µs a call.

## The trace id

The flow weighs a family's calls one by one, and its labels mix along a fan-out. A script that gave each response the family that fitted its two gaps best showed what was there to gain.

| Recording | Before | The script | In the flow |
| --- | --- | --- | --- |
| Four of .NET 8, callee of 400 ms | 94.0 to 97.2% | 99.8 to 100% | 99.4 to 99.9% |
| Two of .NET 10, callee of 300 ms, short of CPU | 65 and 83% | 87 and 97% | 73 and 88% |

The script was surely wrong on up to 2% of calls, so in the flow a family makes nothing sure, and the sure share fell by up to 8 points. Why the flow gains less when short of CPU was not traced; the search may lead there.
As a rule in the agent it would have passed an inference off as an observation.
