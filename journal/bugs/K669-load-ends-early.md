# K669: `sim --to` seemed to end early (no bug)

**Found by** an independent tester (a model).

**How it showed.** Twice on starved cores, the last ledger had about 8,000 and 10,000 spans in flight. The load's log was not kept.

**Cause.** In the one run whose figures remain, the simulated hosts were known and had no span stored, and what was in flight is about 7 s of their traffic.
`sim --to` gives up if no node has answered within 10 s of its start: it prints `no node takes shipments` and exits with 1. The tester's script did not read that status.

**Shown by** losing every answer in a proxy before one real node. The load ended after 10.5 s with that message, and the ledger had 11,107 spans in flight and none stored. That ledger is true, so nothing was changed.
