# Workers, names, and calls that break

## The problem

On a stack of real frameworks, `5aeb9ab` linked none of 71,496 calls of Node's cluster mode, and 11 to 19% of those of `uvicorn --workers 2`.
It knew a family only by forks and equal command lines. Both of these start workers with a command line of their own, so requests went to
the listener's instance and calls to the workers'. In our own check, with 120 requests:

| Server | `5aeb9ab`: requests | calls |
| --- | --- | --- |
| Node, 3 workers | `web-1` | `web-2`, `web-3`, `web-4` |
| uvicorn, 2 workers | `uvicorn-1`, `python3.11-1` and `-2`, by which process was searched last | `python3.11-1` and `-2` |

Forked workers were one instance, but with their traffic mixed. Synchronous workers that each make many like queries leave timing
nothing to go on, though each link could be known from the worker alone.

## One instance with marks, or an instance for each worker

An instance for each worker needs no help from the matcher, but then a look that comes too late puts a request in the wrong instance, and
no call can reach it. With one instance and the worker in `thread`, a late look costs only a hint, and the workers share one learned
model. So a family is one instance. This was reasoned, and the second way was not built.

Processes that only share a port (`SO_REUSEPORT`) do stay apart, since their pools may be open before anything shows them to be kin. For
those the watermark waits up to a second for the acceptance, so that a request is never listed under a guess and then moved.

## Finding the worker

| Option | Verdict |
| --- | --- |
| Ask when the ring shows the request | Not enough. The ring is up to 40 ms behind, and under a backlog the request is seen long before any worker has it. It remains as the last resort, at the first answer |
| **A thread that wakes on each SYN-ACK and polls until the connection is accepted** | Chosen. Connections are accepted in order, so only the head of each queue is polled: every 0.15 to 1 ms, and only while one waits |
| eBPF that notes the sending task | Exact for threads too, but needs more privileges, a recent kernel and a second mechanism beside this one. Not built |
| `pidfd_getfd` to read a container's sockets without `CAP_SYS_ADMIN` | Refused. A borrowed descriptor delays the service's close and keeps its epoll entry alive, which alters the service |

A search first tries the 64 places (process and descriptor) where sockets were last found, since a new socket takes the lowest free
descriptor. Each of the two searches has 2% of a core.

Gunicorn with 4 workers and 8 clients, 600 requests, each with one call on a new connection. The machine had a load of 45 to 80 on 32 cores. No
span had a wrong worker in any run.

| The call's connection is open for | Requests with a worker | Calls with a worker | The same, with a scheduler slice of 0.1 ms |
| --- | --- | --- | --- |
| one round trip on a bridge, in a request as short | 570, 582, 593 | 465, 489, 493 | 515, 536 |
| one round trip, in a request of 20 ms | 600, 600, 600 | 449, 494, 536 | 338, 432 |
| 1 ms more | 593, 594, 597 | 579, 580, 586 | 590, 591 |
| 5 ms more | 599, 600, 600 | 598, 600, 600 | 600, 600 |

A short slice (`sched_setattr`, set from outside for the trial) should let the thread preempt sooner. It gained nothing clear, and was left out.

Sixteen forked workers with 1 to 30 like queries a request, at 50, 100 and 140 requests a second, then had 94.3, 98.5 and 100.0% of their
links right, with a matcher that took `thread` only as a learned hint.

## What it costs

With a new connection for each of 6,000 to 7,500 requests a second for 20 s, nginx's agent took 15.8 to 18.4 µs a span, where `5aeb9ab` took 7.6
to 9.6. The search's whole budget goes, which is 0.9 s in such a run; the rest came with other changes to the parsers, or was not traced. At
first over half of the budget went on last looks at sockets that had closed. Giving the look at a first answer the lowest priority moved that
time to the polling thread (415 to 744 ms), and saved nothing in total.

## What went wrong on the way

- Polling only the head of the queue put 49 of 120 requests in the wrong process when three shared a port: each socket has a queue of its own.
  There the first 32 are polled.
- Under PM2 both the manager and its workers set their titles, so "the same arguments" was true of two empty lists, and two apps were one
  instance named after PM2. Node's `NODE_UNIQUE_ID` is now looked at first.
- Node's primary accepts a connection and hands it on, so the first holder is the wrong one. A lone master is therefore never searched.

## Calls that break

A refusal after 50 µs was reported as a timeout, since all that broke had the status 0. A new field would have changed every stored format,
so four statuses above all protocols' codes say how. A caller that gives up keeps 0, which is what old records mean most often.

A refused socket leaves the kernel's table within microseconds, so its process is always inferred. "The last program that called this
server" gave all five refusals of a service to a `curl` that had come and gone. Now a running program goes first, and the connections that are open
when the agent starts count as calls. A service that has never reached a server, on a host with other programs, is still `unknown`.

## Marks

A connection that cannot be read left only a count for its whole host, with no time and no service, so nothing could lower the confidence
of one verdict. A list in each batch would have had to be carried through linking, assembly and the roll-ups. A span a second takes that
way already. The price is that the matcher and the join must know to pass it by.

## Threads

Flask under gunicorn's threads got 84% to 94% of its links. Its queries hold no value of their request, it waits for a pool, and it sleeps
after its last query, so no response anchors a path. But each request is served by one thread from start to end.

| Option | Verdict |
| --- | --- |
| Poll `/proc/PID/task/*/syscall` for the thread that waits on a socket | Python waits in `poll`, whose descriptors are in the service's memory. A read for each thread and call. Not built |
| A tracepoint on sends and receives | It would also tell when each input was read. But it runs in every process of the machine, and needs `CAP_PERFMON`. Not built |
| **An eBPF filter on a packet socket of the agent's own** | Chosen: 28 instructions and a mapped table, with no library, no system call for a packet, and only `CAP_BPF` |

The catalog then got 100.0% of 3,397 links in the shop's calm run, against 95.6% from timing alone. A process's first thread is left out: it
says no more than the worker's id, and every span of Redis or Node would carry it. The agent does not try the call without the capability,
since the systemd unit of `5aeb9ab` would end it for that. Only one kernel (7.3) was tried; the 6.10 in the docs is from memory of when socket
filters were allowed to ask for the running thread, and a kernel that refuses costs only a warning.

## A new connection for each request

That load cost 15 µs a span. A closed connection was kept whole for 2 s, against late copies of its packets: 17,000 of them at a time,
so each new one began on cold memory, every look-up missed the cache, and each batch walked them all. Now only their sequence numbers
stay. The searches for owners spent their whole budget to find 2% of them, so above 4,000 connections a second they get a quarter of it.

| µs a span at 8,100 to 8,700 requests/s, in one sitting | Server: capture thread, all | Client: capture thread, all |
| --- | --- | --- |
| `5aeb9ab`, which looks for no server's worker | 8.4, 9.0 | 9.9, 12.3 |
| Before | 10.3, 15.4 | 13.0, 15.4 |
| Both changes | 8.4, 11.6 | 9.1, 11.3 |

On the server the first change is the capture thread's gain, and the second the rest. A later run at 9,600 a second gave 9.1 and 8.9.

With it the agent takes 5.0 to 7.5 µs a span and 67 to 79 MiB at 10,000 requests a second on kept connections, on a busy machine; 4.6 to 7.4 µs before, not run side by
side. The filter itself runs on the sender's time, and was not timed. A response's first packet is used, since one in 120 last packets was sent from an interrupt.
