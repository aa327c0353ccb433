# L16: two doubles that came with the mends for overtaking

Both were found by reading, by the model that wrote [those mends](../suspects.md#what-the-agent-now-tells). Neither was released.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A crash after a revert counted requests twice in the services' counters | Withheld requests were released when they were linked. The last checkpoint still withheld them, or the heir withheld them again from the feed | They are counted once a checkpoint without them is committed | `nor_twice_if_the_nodes_crash_just_after_it_was_linked` |
| An old copy of a spool had spans stored twice after a write-off | Its note said "never sent". Where some traces of the time were gone, the book kept no period, so the others were not read | The book keeps that period for such batches. What is found is not stored again, and the rest counts as `possible_copies` | `also_in_those_that_a_write_off_has_left` |

**Cost.** A reverted host's first requests reach the counters up to 3 s later. A restarted agent's backlog that a write-off spares shows as `possible_copies` even if its disk is sound.

**Left.** A node that dies between that commit and the next scrape loses those counts, as it does all since its last scrape.
A boot id in the note was considered, to trust it within one boot. A container's volume can be put back without a reboot, so it proves nothing.
