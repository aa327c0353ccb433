# K228: `probes = false` on a port left the TLS probes on

**Found by** an independent tester (a model).

**How it showed.** A service fetched its settings over HTTPS, and then listened on the rule's port. Ten seconds later it
still had breakpoints in libssl, while the status said that probing was off.

**Cause.** The rules were asked once for each process, here before it had its name. Muting was decided only at a
thread's first event, and removed no uprobes.

**Fix.** A process is muted, or unmuted, whenever it gets another name, and muting removes its runtime's uprobes. The
reader of TLS asks each second whose its processes are. So the status follows a new name too, and a process that is not
read is forgotten when it ends. A mute holds for one image only, so that it does not outlast an `exec` or a reused id.

**Test.** "a rule on a port" in `checks/tls/unharmed.py`.

**Left.** Such a rule cannot apply before the process is called on that port. A rule on its command applies from the start.
