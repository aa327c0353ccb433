# WB11: one trace id had other contents

**Found by** a model that read the manual's caveats.

**Cause.** A trace's id is the millisecond, the node and the root's id. Two replays of one file, or two copies of a machine, give roots the same id, and one step of one node could seal both.

**Fix.** Such traces are dated a millisecond apart. A restore from a backup draws new node ids, so only a [stamp](A13-restored-stamps.md) could differ there.

**Test.** `roots_that_share_an_id_get_traces_with_ids_of_their_own`.

**Left.** Two steps of one node within a millisecond, as of its two lanes, are not compared.
