# Following hand-offs between threads in Java, .NET and Ruby

## The problem

With 500 users and no shared ids, services that hand work between threads got 0 to 11% of their links when saturated, and 8 to 70% with CPU to spare.
The thread that writes a call is a pool's or a loop's, and says nothing of the request. Other tracers load an agent into the process for this, which reqpath must not.

A request below is a chain of 3 calls, a loop of up to 40, a fan-out of 20, or two calls around a wait. *Saturated* is one core and a callee of 5 ms.
All figures are from four cores of a busy, shared Intel Xeon virtual machine with Linux 7.3.

## A prototype

It was in C and Python, and was scored offline, on the services that it was developed on: OpenJDK 21 with G1 and 2 GiB, Netty 4.1.48 and .NET 10.
Links right, with CPU to spare and saturated, as the worst of at least two runs:

| Service | Before | Prototype | By | µs a call |
| --- | --- | --- | --- | --- |
| Virtual threads, a blocking client | 63; 6 | 99.9; 99.9 | id, maker | 4 to 8 |
| Virtual threads, `HttpClient.send` | 34; 0.2 | 99.9; 99.8 | waiter | 11 to 16 |
| Threads that wait for an executor | 8; 0.2 | 100; 99.9 | birth, waiter | 11 to 17 |
| Threads, `send` and `sendAsync` | 19; 1.3 | 99.5; 99.2 | birth, waiter | 27 to 31 |
| `CompletableFuture` on an executor | 8; 11 | 100; 99.9 | waiter | 10 to 15 |
| The same with `sendAsync` | 30; 1.0 | 100; 100 | waiter | 15 to 22 |
| Netty | 41; 0.2 | 100; 99.6 | waiter | 10 to 19 |
| ASP.NET Core | 50; 0 | 100; 100 | waiter, or context | 5 to 7 |

| Rule | What it reads |
| --- | --- |
| Id | The mounted virtual thread |
| Maker | The new `VirtualThread` objects in what a virtual thread has just allocated, as it yields |
| Waiter | From a task or channel on the stack, along futures, to a parked thread or a request's socket |
| Birth | Which thread's allocation buffer a task lies in. Without a uprobe on each refill it got 30% |
| Context | The id of Kestrel's connection in the thread's `ExecutionContext` |

What failed there:

| Idea | Result |
| --- | --- |
| A thread works for whoever woke it | 0 to 4% saturated, and the rest wrong. A busy worker takes its next task with no system call |
| Wake-ups as a queue | Under 1% saturated |
| Birth on an event loop, by what it read last | 97% on Netty, but 206 of a timer's 221 calls got a parent |
| The latest waiter, when requests share a future | 14% went to the wrong one |
| Birth under Shenandoah | 75% right and 2.7% wrong: objects move while the count of collections stands still |
| ZGC | Its coloured pointers were not decoded |
| .NET's `Activity`, tied to a request by its start | 85%; 5 to 7% |
| A scan of the stack at every call | 90 µs in Java and 28 in .NET. Remembering where roots were brought that to the figures above |

## What was built

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where the walk runs | Two more programs on the sockets' tracepoints, loaded when a process needs them | Inside the programs that every host runs: a verifier's refusal would cost all probes |
| Loops | Each turn is a global function, declared by BTF that the loader writes itself | `bpf_loop` needs BTF just as well. Plain bounded loops took 7,602 instructions to verify on 7.3, and over the limit of a million on 6.1 |
| Served sockets | An accepted socket keeps its listener's `sk_max_ack_backlog` | The prototype knew the port |
| .NET's names | From each assembly's image in memory | From its file, which may be bundled or replaced |
| Maker or waiter first | The waiter, and of several the earliest. If the maker differs, the link is unproven and births lose their credit | Birth first gave 1.0% wrong links on virtual threads of JDK 25, which also leave their carriers for monitors. With a uprobe on that exit and the waiter first there were none. The two were not tried apart |
| Following a collection's moves | No | It added up to 4.2 ms to each pause. It took the prototype from 87 to 94% to over 99% on fan-outs that are joined one by one |
| .NET's context | Only to refute a root. A stale word may point to a task that another thread runs by now: that gave 0.14% and 0.17% wrong links, and none with this test | As a rule of its own. A late call would go to its connection's next request, and mostly fit inside that |
| Proof | Containment, for each route and class of call, judged as a reply is read | Charging each breach to the process: one route's fire-and-forget calls turned the rule off for half of all other calls |
| The rule's word | `task` | A new word would need a feature level |

The services in `checks/services/hand_offs` were written afresh: Tomcat, Jetty, OkHttp, Apache's client, and an MVC controller with `IHttpClientFactory`. Their first runs, saturated, showed four gaps.
So they are no longer unseen either.

| First run | Cause | Mend | Then |
| --- | --- | --- | --- |
| Virtual threads on Tomcat, 40% | I guessed that a new thread's address would do, in place of the scan for ids. It waits for seconds in the scheduler's queue, and a collection moves it | The scan | 100% |
| A pool's thread that calls `HttpClient.send`, 33% | The waiter serves no request | A second walk, from the task at the bottom of that thread's stack | 100%, without joins |
| Netty, 92% observed | One call in eight is written before its future has been returned, and a busy loop reads the reply after the call has been reported | Another walk at the thread's next read | 96% |
| Tomcat's asynchronous servlets, 95% | Fan-outs whose first calls are answered before the last is made | Births on a pool's thread that only opens requests, once 20 waiters have agreed | See [the guide](../docs/guide/probes.md#measured) |

Netty still lacks those early calls of a fan-out. Nothing ever waits for them, and a loop's births cannot be told from its timers'.

The scan for new virtual threads has no branch for each word, and 6.12 still refused it for holding over 8,192. I first blamed the compiler's loops, and unrolled them in vain.
That verifier forks its state at each `and` with a number that is 0 or −1. A product with 0 or 1 passes.

Both loads with every service are in [the guide](../docs/guide/probes.md#measured). Most of what .NET lacks there is in the first second: a connection's first request runs before Kestrel's loop has a box.
That would be every request of a service whose callers keep no connections. The thread's context could vouch for the connection's own object as a root.

With joins, a latch and a call that is left behind among the shapes, .NET got 68% and a Java executor 79%. Both were flagged, and over 99.6% of their sure links were right.
With joins alone added, a saturated executor with `HttpClient` got 74%, since collections moved the tasks in its long queue.

## Ruby

A thread works for the one that started it, by the rule that Python's executors have. The prototype took Puma from 62% and 53% to 100%.
Ruby 3.1 keeps ended threads and wakes them, so a probe on `fork` alone would leave them with an earlier request. The prototype saw that in `sched_waking`, which every wake-up of the machine passes.
The agent sees it in the `futex` calls of Ruby's processes alone. Where Puma's reactor reads a request, the helpers' calls count as their starter's own, whose response claims them.

## The trace id

ASP.NET Core begins a trace for each request, and its calls carry that id. The first call now holds it as a shared value. Two recordings of .NET 8 with 500 users and no probes, from a cold start, were linked in several ways:

| The later calls have | Callee of 400 ms | Of 150 ms, short of CPU |
| --- | --- | --- |
| Nothing | 46.5% | 7.9% |
| **`shares`, naming the first** | 84.1% | 22.3% |
| `shares`, naming the one before | | 14.2% |
| `observed`, naming the first | | 4.4% |
| The same as a `chain` | 85.0% | 22.5% |

`shares` was as good as any, and the matcher audits it by timing. Three quarters of the misses with the slow callee were in the first two seconds, and most were in fan-outs. With 50 users it got 97%.

A later matcher got 89.3% and 91.3% on two services, over 8 s from the crowd's arrival. The agent's groups were exact for all but one of about 2,000 requests in the second, but the matcher split one fan-out in four, mostly in the first second.
So what is missing is in the matcher, which weighs `shares` against timing. That was not changed.

## Services in other idioms

`Bookings` in Java, .NET and Ruby was written before it was run, and its figures are in [the guide](../docs/guide/probes.md#measured). Of nine services, seven held 97% on chains, loops, waits and fan-outs at both loads.

| Miss | Cause |
| --- | --- |
| Ruby, 91% at first | The probe on `fork` was [not attached](old-machines.md), and a helper's helper did not work for the first starter. Both were mended at once, so this service is no longer unseen |
| `sendAsync` from Netty's loop, 81 to 95% | Calls that are answered before their fan-out has been joined, as above. In one run at a load average of about 300, 5.9% of the calls had a wrong observed parent and 0.35% were surely wrong. Two more runs had none, and it was not traced |
| An executor, 76 and 86% in two of four runs | In the one that was examined, every route lost its links at one moment, and had them again 1.9 s later. No link was wrong. The rule may have lost its credit, or a starved agent been slow to describe a class. It was not traced |

Joins and latches work where a pool's thread writes the call itself, since the task's birth names the request. They fail with `HttpClient.send` in the task, probably since the second walk finds no task that a waiter or a birth names. .NET has no births at all.

[Both were traced later](new-idioms.md).

## The cost in the agent

Alternating rounds cannot show 10 µs in a JVM's 500, so the relay's own stacks were sampled. In µs a call:

| | Prototype | The agent | Share of the service's time |
| --- | --- | --- | --- |
| Puma | 1 to 2 | 18 | 3% |
| ASP.NET Core | 5 to 7 | 26 | 8% |
| Netty | 10 to 19 | 25 | 10% |
| Virtual threads | 4 to 8 | 32 | 6% |
| An executor | 11 to 17 | 33 | 7% |
| `sendAsync` | 15 to 22 | 62 | 8% |

The prototype's figures hold only its own programs. The agent's also hold the events of every read and write, the hooks on every system call, and the uprobes' traps. Puma has no walk, so those are probably most of its 18.
The walks could not be told apart, as `perf` gave the programs no names. Runs beside other agents, at ten times the rate of samples, gave up to 154 µs; they measured those agents too.

## Erlang

A scheduler's running process and its parent are two reads, and need no uprobe. The prototype found the offset of the first by comparing four schedulers. The agent compares the first normal, dirty CPU and dirty I/O ones, so it needs no more than one.

The first try found no offset for the parent. It read a million entries of a table that has a quarter of that, and took what lay beyond for processes. The table's length is now read too.

Saturated, links went from 2.2% to 97.2% with all six shapes. A fan-out in a connection's first request is still left to timing, since nothing has yet shown its parent to be a connection's process.
The prototype's rule for `httpc`, with a uprobe on every message, was not built.
