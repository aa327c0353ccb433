# Finding the process behind a connection

## The problem

The matcher needs a request and the calls that it causes to carry the same instance. Packets name no process. A server
is easy, since its listening socket stays. A client's socket may not: nginx by default opens a connection for each
upstream request and closes it a millisecond later, while the ring hands packets over up to 20 ms after they pass.

## Options

The test: curl, nginx with two workers and Python's `http.server` in one network namespace. The table counts nginx's
upstream calls, which last 0.5 to 3 ms, that went to the right instance. One run each.

| Option | 100 calls at 20/s | 3,000 calls back to back | Cost |
| --- | --- | --- | --- |
| Read `/proc/net/tcp` now and then | not built | not built | One read took 20 ms of CPU in an almost empty namespace on a 128 GiB machine, as it walks the kernel's whole table |
| Ask `sock_diag` when the ring shows the connection; else take the last known caller of that server | 95 | 2,912 | a hash look-up, and a search of `/proc/*/fd` |
| **The same, and a thread that wakes on each outgoing SYN and asks at once** | **100** | **3,000** | a second socket and thread |
| eBPF on `connect` | not built | not built | Exact, but needs a nightly compiler or hand-written bytecode, and more privileges |

The second row is the shipped code with the `connects` thread not started; it was measured that way and not committed.
Its misses are a server's *first* calls, before one has been caught by luck, which is just what a newcomer tries. In the
third row the search ran out of budget during the fast run, and 1,116 of 6,000 connections were guesses, right ones for
nginx. Guesses are counted because they can be wrong where two programs call one server.

All searching shares a budget of 1% of a core, with half a second saved up. Without it, a host with thousands of
sockets and thousands of new connections a second would spend its time in `/proc`. The look-ups themselves were
outside the budget at first, and at 12,000 new connections a second the agent took 12.9 µs a span, with most look-ups for sockets
that had already gone. Now a look-up is skipped when half the budget is spent and there is a guess. That gave
11.6 µs at 8,300 a second, on a machine too noisy to call it a gain; it is still over the aim of 10.

## What an instance is

[Workers](agent-workers.md) later came to be told apart within it, and the budget was doubled.

- **A master with its workers,** not each worker. They share the listening socket, so the server side would say
  "master" while the client side said "worker", and nothing would link. Finding the accepting worker would take a search
  for every connection. The price is that the matcher sees the workers' traffic mixed.
- **A whole container.** Its address says whose a packet is with no look-up, and asking inside its namespace would need
  `CAP_SYS_ADMIN`. The first design found new containers by a recount every 1 to 5 s, which lost all three calls
  of a new container in the live check. Then any packet on an interface that was never seen caused the recount (ff5e155).
  That check still failed 10 times in 28 on a busy machine: a new interface sends IPv6 multicast reports, which used up its
  recount before the container had a program. Now its first SYN causes one, and so does its first answered SYN.
- **Numbered by slot** (`nginx-1`), not by process id. A restarted service keeps what the matcher learned, and a loop of
  `curl` is one instance and not thousands of names that are never freed.

## The ring

`netring` 0.29 binds a ring to one named interface and does not tell a packet's interface. A node with a hundred pods
would need a hundred rings, merged by time. One socket on all interfaces keeps both directions in order and sees new
interfaces for free, so the ring is our own 136 lines over `libc`, and holds the agent's only `unsafe`.
