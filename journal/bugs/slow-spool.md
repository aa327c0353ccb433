# A slow disk made the agent drop packets

**Found by** an independent tester (a model).

**How it showed.** With 400 ms for each sync of the spool, an agent was 8.6 s late within 30 s. The kernel dropped
10,670 packets, and 1,481 of 1,996 traces were incomplete.

**Cause.** A batch was cut for each 250 ms of packets, and each was synced before the next. Capture waited its turn. Only
a write of over 2 s counts as failed.

**Fix.** A batch is cut only once the previous one is spooled, unless 50,000 spans wait. Capture goes on meanwhile.

**Tried.** A lower limit for a write was not taken: a merely busy disk would then ship counts that a crash takes back.

**Cost.** On such a disk spans are later by up to two syncs.

**Test.** "a slow disk" in `capture/checks/changes.py`.
