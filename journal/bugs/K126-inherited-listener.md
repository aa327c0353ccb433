# K126: a server's requests went to a command that it ran

**Found by** an independent tester (a model).

**How it showed.** While the command ran, 44 to 95 of 100 requests went to the service `sh`.

**Cause.** A search for any socket recorded the process as the holder of all its sockets, inherited listeners included.

**Fix.** A listener belongs to the eldest process that has it under the same descriptor. If another program turns out to
accept its connections, that one gets them.

**Tried.** The first fix kept a listener with whoever was first found holding it. A helper that was older than the agent
then had 100 of 100 requests for good.

**Cost.** One look at a descriptor of each process, for a new listener or when its holder seems to change.

**Test.** "an inherited listener" and "a lasting helper" in `capture/checks/changes.py`.
