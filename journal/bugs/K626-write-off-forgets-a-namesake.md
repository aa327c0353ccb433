# K626: a write-off forgot a silent namesake

**Found by** an independent tester (a model), who also found the cause.

**How it showed.** The checkpoints were written off while one of two agents under a name was cut off. About 40 complete traces lacked a stored side, and the host showed as prompt.

**Cause.** The roll of a host's agents was only in its checkpoint.

**Fix.** The catalog knows the addresses that only some of those machines list. A book without a checkpoint misses each until a batch lists it.

**Rejected.** Going by the account's unfinished streams: the feed need not reach back to the silent one's last arrival.

**Cost.** The hole begins up to 30 s early. An address that such a machine gave up in the 150 s before makes its host late for 10 minutes.

**Left.** Machines that list just the same addresses leave the catalog no such sign.

**Test.** `without_a_list_of_clashing_agents_each_shared_address_is_missed_until_a_batch_lists_it`.
