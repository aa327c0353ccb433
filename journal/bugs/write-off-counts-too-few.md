# A write-off counted fewer spans than it reported

**Found by** an independent tester (a model), in 2 of about 18 overrides from a lagging node.

**How it showed.** `written_off` in the ledger was below the number that the command had printed.

**Cause.** The status took any sealed spans beyond the hosts' own counts for spans of lost traces that had been linked again, and took them off `written_off`. But the counts are also short when a checkpoint or a pack is
lost and its stream never reports again, which is usual after such an override. A directed test shows this; that it was the cause in the tester's runs is by reading.

**Fix.** Such spans are added to `captured`, and lost traces stay counted.

**Tried.** Telling the two apart needs to know that every account is whole, and a stream that began and ended in the history that was given up leaves no sign.

**Cost.** A span of a lost trace that is linked again now counts as both lost and stored. That takes the loss of its pack, its receipt and its segment, and an agent that never had the answer.

**Test.** `lost_traces_stay_counted_though_their_hosts_accounts_are_lost_too`.
