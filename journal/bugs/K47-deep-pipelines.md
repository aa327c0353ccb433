# K47: deep Redis pipelines took an agent past its memory limit

**Found by** an independent tester (a model).

**How it showed.** Under `redis-benchmark -P 1000` the agent passed the 256 MiB that `deploy/` allows.

**Cause.** Reports of about 30 MiB were made and freed many times a second, and the allocator keeps freed memory for a
second.

**Fix.** A live agent gives freed memory back at once, and one report waits where two did. Its peak under that load,
with the ring and the program, is 156 to 173 MiB.

**Tried.** Fewer waiting reports and lists of the right size passed the tester's script, at 180 to 196 MiB of anonymous
memory, but the true peak was still 295 MiB. Keeping freed memory for 100 ms gave 287 MiB, for 10 ms 264, and no huge
pages 300.

**Cost.** In that flood, on three busy cores, it captured 25 to 27 million spans in 15 s, against 32 to 40 million. The
rest are counted as dropped packets.

**Test.** "deep pipelines" in `capture/checks/live.py`.
