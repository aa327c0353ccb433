# K127: `OTEL_SERVICE_NAME` did nothing for nginx and Redis

**Found by** an independent tester (a model).

**How it showed.** 0 of 3 had their declared name. Now all have.

**Cause.** They move their environment, and write their title over the memory that `/proc/PID/environ` shows.

**Fix.** If that memory is no longer a list of variables, the agent finds the C library's `environ` through the
process's symbols, and reads the list there. A pod's `HOSTNAME` comes the same way.

**Tried.** The first list on the stack would do for nginx, but Redis abandons it. A search of the heap would read the
services' data. Neither was built.

**Cost.** The agent reads such a process's memory: its symbols, and 512 bytes at each variable. That needs no further
capability.

**Test.** "rewritten titles" in `capture/checks/owners.py`.

**Left.** A statically linked or 32-bit program of this kind needs a rule. musl was not tried.
