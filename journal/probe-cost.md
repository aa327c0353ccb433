# What probes cost

## The problem

The aims are 5 µs a request, 15 with uprobes and 20 for TLS. Loaded runs could not tell. Two hooks also run for every system call of the machine.

## The floors

In ns, as the least of 1,000 short batches, three times each. The Xeon had Linux 7.3 and other load. The EPYC had 6.18 and was quiet.

| Hooks | `getppid`, Xeon | EPYC | A write and its read, Xeon | EPYC |
| --- | --- | --- | --- | --- |
| None | 91 | 184 | 3,060 | 8,030 to 8,200 |
| Empty programs | 147 | | 3,440 | |
| Not watched, the list in a hash map | 157 to 172 | | 3,480 to 3,690 | |
| Not watched, in an array | 157 to 163 | 386 | 3,450 to 3,550 | 9,030 to 9,260, once 8,130 |
| Watched, a helper for each field | 157 to 166 | 416 | 3,900 to 4,140 | 10,890, once 9,870 |
| Watched, typed loads | | 389 | | 10,310 |

So 56 of the 70 ns that a stranger's system call pays are the kernel's own. The array gains about 8 ns, which is within the spread. Typed loads took an event from 0.92 to 0.53 µs on the EPYC.

## Narrower tracepoints

| Option | Verdict |
| --- | --- |
| Those of single system calls | With perf's counters alone, another call pays 12 ns and not 70, but a chosen one pays 49 before any program runs. We need ten, among them `read`, `write` and `epoll_wait`, which are most of a server's calls. They also need tracefs, and perf events are slow to remove. Not built |
| `tcp_sendmsg_locked` or `sk_data_ready` for a write's start | It would serve, but `sys_enter` must stay for the close of a Unix socket, which has no tracepoint |
| Anything for a loop's rounds | epoll and `eventfd` have no tracepoint |

## Requests

Added µs on the EPYC, in release builds. The second column follows typed loads, and one look-up of a TLS socket's inode in place of three.

| | Before | After |
| --- | --- | --- |
| nginx | 6 | 8 |
| Go | 37 | 27 |
| FastAPI | 31 | 30 |
| TLS in nginx | 18 | 18 |
| TLS in Go | 20 | 15 |
| TLS in rustls | 17 | 13 |
| TLS in Node | 30 | 31 |
| TLS in asyncio | 20 | |

The columns are from two machines of one kind, not from alternating runs, and the first three rows also changed from 5 rounds with a ramp to 15 paired rounds under steady load.
So they show no gain for certain. I had expected nginx to fall under 5: by the floors, its four events and about eight system calls come to about 5 µs. Cold caches may be the rest.

## Not solved

- **nginx, Go, FastAPI and Node's TLS miss their aims.** Node's uprobes are all on instructions that the kernel emulates. By my count of hits, one costs 3 to 5 µs on the EPYC, so only fewer hits would do.
  Go could use `g.parentGoid` until a goroutine with an unknown maker calls. OpenSSL pays two hits for each read that finds nothing.
- **The agent with a new connection for each request** takes 15 to 20 µs a span. No function has over 3% of that.
