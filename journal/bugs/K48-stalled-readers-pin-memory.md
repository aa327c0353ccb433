# K48: readers that stopped reading pinned memory without bound

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** Each reader of a large page that stopped reading held 85 MB, and 40 held 3.3 GB for as long as they stayed.

**Cause.** The gate's permit ended when the answer's head was made, and writing had no time limit.

**Fix.** An answer over 64 KiB owns a share of 512 MiB until its last byte is written, and gets 503 if there is none. At most 16 export pages and Jaeger searches are made at once. `TCP_USER_TIMEOUT` ends a connection whose window stays shut for 30 s.

**Considered.** Holding the gate's permit instead: 512 permits of 85 MB are no bound. Charging in the gate: compression lies between, and hides the size of what is held.

**Cost.** Seven stalled readers of the largest page deny other large answers for up to 30 s. Small ones always pass. A client that pipes an answer into a pager is cut off after 30 s.

**Test.** `answers_that_nobody_reads_are_bounded`. The time limit is the kernel's, and was seen only with the finder's script.
