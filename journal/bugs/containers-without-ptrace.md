# Without `CAP_SYS_PTRACE`, containers had no spans

**Found by** an independent tester (a model).

**How it showed.** 0 of 20 requests to a container had a span, and nothing was counted.

**Cause.** The agent could not read which namespace a process is in.

**Fix.** Without that capability it tells namespaces apart by the inode of `/proc/PID/net/dev`, which anyone may see.

**Cost.** None with the capability.

**Test.** "a container, with one capability" in `capture/checks/live.py`.
