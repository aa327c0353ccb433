# Probes before Linux 6.3, and an agent for old distributions

## The problem

The probes saw reads and writes at two tracepoints that came with 6.3. Debian 12, Ubuntu 22.04 and Amazon Linux got none. And the program needed the glibc of the machine that built it.

## Reads and writes

| Option | Result |
| --- | --- |
| `fentry` on `sock_sendmsg` | Not built. A locked-down kernel refuses it |
| Look the descriptor up at `sys_exit` only | Not built. A writer is often preempted by the reader that it wakes, which may close that descriptor |
| **Note the socket at `sys_enter`, and report at `sys_exit`** | The call holds its file until after that. Both ways share all code from the socket on |

What failed:

- **A loop with two ways in.** The compiler knew the first turn of the loop that copies a write, and jumped into its middle. 6.1 calls that a back-edge and refuses it; 7.3 does not. One volatile read prevents it.
- **One program for both directions** took 6.1's verifier 819,627 steps of its million. That left no room for 5.15, which cannot be tried here, so there are two.
- **A list of programs to attach** replaced "all of them", and lacked the one on `fork`. Only a new Ruby service showed it, by its sure links. A test now compares the list with what is built.
- **Tests that share one set of maps,** as a guest needs to be quick, found an older bug at once. A Unix client with a name of its own passed for a server, if an earlier connection had had the same two addresses the other way round.

## A static agent

| Option | Result |
| --- | --- |
| musl, or `crt-static` | Not built. Either compiles every crate a second time, and CI has no room for that |
| All of `reqpath`, static | Not built. A node would lose the host's sources of names |
| **A second small program, whose linker is shown glibc's archives under the shared libraries' names** | One more link in the usual build. 24 MB against 105, both unstripped and without link-time optimisation |

A static glibc loads the host's modules for names, which need not fit it. So that program uses only the two that are built in.

`.ci/checks/agent-packages` installs into roots that hold only busybox, which also proves that no library is needed. No real systemd has run the unit, and no old distribution the program.
