# K243 (A27), A26, A23: calls lost their causes when a host changed owner or lane

**Found by** a model's review. An independent tester (a model) showed K243 on real nodes.

**How it showed.** After three drains, 340 of 1,886 calls that outlived their requests had no `caused_by`, and 339 passed as sure background work. After three kills, 305 and 304.

**Cause.** An heir leaves out the spans that are sealed, so its matcher never saw those requests. The main lane does the same after a skip (A26), and was not told of given-up calls in complete traces (A23).

**Fix.** [The book keeps the causes](../parted-calls.md#a-change-of-owner), the processes that detach calls, and the classes of late calls.
In four runs the tester's script now has 3 to 6 calls without a cause, of which up to 2 pass as sure background work. Those were not traced. With no fault it has 2, both marked.

A second tester (a model) still found 2 or 3 in a run, from just before all nodes were killed. Why the second matcher misses them was not found.
So the book also keeps the classes of such calls. One that began while its matcher could not see every request, and finds no parent, now says `parent_not_found`.
That also holds beside a silent namesake, but did not mend seed 50,000,032, which has 12 such calls after a kill. A timer's call of such a class and time is marked too.

**Tests.** `linking/skip_tests.rs`.

**Cost.** About 35 bytes of a checkpoint for each unsealed detached call. After a move, the first seconds of those processes are matched twice.

**Left.** A call that follows its response loses its cause for a second or two after a move, and says `parent_not_found`.
A process whose first detached calls come after the last checkpoint is not matched again.
