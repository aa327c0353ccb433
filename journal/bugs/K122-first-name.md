# K122: a process kept its first name

**Found by** an independent tester (a model).

**How it showed.** Two containers that ran `exec` from `entrypoint.sh` were one service for good. A service that called
before it listened never got its rule on a port.

**Cause.** A process was identified once, and a shell that runs a script was known only by its short name, which is the
script's.

**Fix.** Each recount forgets processes whose start time, code or stack has changed, which also covers reused ids. Rules
on ports are tried again at a new listener. A script's shell names a container only if nothing else runs there.
Open connections look their owners up again after a change of name. Without that, a pool kept the first name for good.

**Test.** "a late listener" and "a pod's start and restart" in `capture/checks/changes.py`.

**Cost.** One read of `/proc/PID/stat` for each known process every 5 s, inside the same budget.

**Left, and not taken.** The command line was not used as the sign, since servers rewrite their title all the time. For
up to 5 s after an `exec` the old name stays.
