# K221: uprobes killed watched services

**Found by** two independent testers (models).

**How it showed.** A gevent server that yields in its SNI callback died of SIGILL. And 3% of services that a Go launcher
started by `exec` died of SIGSEGV or SIGBUS, or ran with changed code.

**Causes.**

1. The kernel's return probe replaces the return address, and keeps the true ones in one stack for each thread. Two
   greenlets inside `SSL_do_handshake` break that order. An exception cannot unwind through such a frame either.
2. Offsets were read from `/proc/PID/exe`, and the uprobes were attached by the same path, which by then led to the service.

**Fix.** There are no return probes any more. The table for unwinding gives a function's extent. That is decoded, its
cold parts and last calls are followed, and each `ret` gets a plain uprobe. A function that may leave by an indirect
jump is not probed. The file that was read stays open, and the kernel is given its descriptor.

| Option for pairing a return with its call | Why not, or why |
| --- | --- |
| By thread, as before | Another fiber's buffer would be reported |
| By stack pointer | Greenlets copy their stacks in and out of the same addresses |
| By all registers that a function preserves | Taken. They are the same at `ret` as at the entry |

A connection is tied to its socket by the `BIO_write` that follows its thread's last entry. After a switch of fibers that
is another connection's, so the `SSL` must now hold that `BIO`. With this the handshake needs no probe at its end.

At first a file with no table for unwinding was refused. A trial of nine builds of OpenSSL and BoringSSL found one such,
in psycopg's wheel. There a symbol's size gives the extent.

**The audit.**

| Probe | Before | Now |
| --- | --- | --- |
| OpenSSL, BoringSSL, rustls | Return probes | Uprobes on `ret` |
| Python's contexts and `SimpleQueue.get` | Return probes, some at addresses from the process's memory | The same. Such an address must be a function's entry in the file |
| Go, Node, Tokio, librdkafka | Plain uprobes, by path | By descriptor |
| Tracepoints | They only read | Unchanged |

The kernel emulates a probed `call`. That it also pushes to a shadow stack could not be confirmed, so a process with
one gets no uprobes. No test machine has them. The refusal under seccomp on Linux 6.11 to 6.13 went with the return probes.

**Tests.** `no_program_is_of_a_kind_that_replaces_a_return_address`, and `checks/tls/unharmed.py`: greenlets, fibers that
yield and throw inside `SSL_read`, and 1,000 launchers that exec or exit.

**Cost.** The kernel steps through a `ret`, which costs more than its return probe did. The manual's tables of cost were not measured again.

**A surprise.** The greenlets died under the mended agent once, while the old agent ran in other namespaces of the same machine.
The kernel seems to arm every return probe of a place for any process that hits a breakpoint there, whatever process it was attached to.

**Left.** Arm64's decoding is untested. Two greenlets that are suspended inside one read with all preserved registers
equal cannot be told apart.
