# K65, K66, K67: the ledger mistook which stream was running

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** An agent that was restarted twice in an outage showed as `stopped`. After 64 starts, or a backlog of over 60 s, stored spans were counted as `spool_lost`, and an old spool was stored twice.

**Cause.** The ledger went by the order of hearing, but the running stream greets first.

**Fix.** `StreamMemo` names the running stream. It keeps the account open, is never folded or taken for abandoned, and the ids of 4,096 folded streams are kept.

**Tests.** `the_running_stream_stays_open_and_whole_behind_any_number_of_old_ones`.
