# K15: an overload could collapse, and cost seats (partly fixed)

**Found by** the project's own tests in `overload.rs`, which passed or failed with small changes of timing.

**How it showed.** With full links, nothing was sealed for 30 s and more, and seats were lost after the load had ended. With full processors, sealing fell to 200 spans a second.

**Cause.** The seats of the root hosts write nearly all segments. Each commit took all that had gathered during the last, up to 43,000 spans, until no copy could be made within a blob's 4 s. Ingest went on at full speed, and at a higher priority. Spans that waited were copied into checkpoints of 6 MB, and the trailing seat was ended as slow. A node short of processor read packs so late that they had left its cache of 1,024 blobs, each small read cost a block of 16 kB, and the scrub ran meanwhile.

**Fix.** A commit's size follows the time that writing takes. A seat that a burst swamps holds all agents to a lead of 2 s, and nobody is ended for trailing then. The cache keeps 8,192 blobs in the same 64 MiB, and the scrub gives way while linking is behind.

**Tried.** Spans a second that readers saw in seconds 30 to 40 with full links, on four seeds. The test asks for 3,350.

| Change | Range |
| --- | --- |
| Commits of 0.7 s | 2,721 to 5,532 |
| Commits of 0.3 s | 4,827 to 5,939 |
| And a shorter lead of linking over the slowest seat | 3,698 to 5,010 |
| And a swamped seat holds its own agents | 4,842 to 7,289 |
| And it holds all agents | 7,629 to 10,365 |
| The same, only in a burst (kept, so that one slow disk cannot hold the fleet) | 6,389 to 9,683; 4,962 in the worst later period |

With full processors, the cache and the scrub together took the worst period from 213 to 7,992.

**Cost.** In a burst, batches go to agents' spools sooner.

**Left.** In an overload a trace is neither final nor marked until it is sealed: see `known_issue_a_trace_is_final_or_marked_in_time_in_an_overload`. Sealing it at its deadline would break it up, and there is no place to mark a
trace that is not assembled yet. One hot host holds the horizon for the first 3 s of a long step: see `known_issue_one_hot_host_does_not_delay_the_others`. No fix was tried for either.

**Tests.** The two bursts in `overload.rs`, unchanged, and `lots_shrink_on_a_full_link_and_not_for_a_store_that_is_slow_to_answer`.

**At first the mend for full links had no margin.** The unchanged test later sealed 2,998 spans a second in its worst 10 s, and then 6,679 after a change that only moved some bytes of a segment. Linking
still ran 10 s ahead of the slowest seat and of the commits, so fragments took the links from segments in uneven waves. The shorter lead of a late seat (K37) applies here too:

| Seed | Worst 10 s, before | After | Seconds 40 to 50, before | After |
| --- | --- | --- | --- | --- |
| 1 | 2,998 | 10,406 | 2,998 | 11,101 |
| 2 | 5,364 | 6,078 | 5,364 | 7,707 |
| 3 | 5,736 | 5,736 | 8,019 | 7,817 |

The lead is not cut until traces are late, so seconds 30 to 40 gain little.
