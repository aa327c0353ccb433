# K3: the status left out hosts, and showed less than was acknowledged

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** With three of six nodes paused, the status answered 200 without some hosts.

**Cause.** A host's counts are in its owner's checkpoint. With that out of reach the status answered anyway, since an operator needs it most then.

**First try.** The status named those hosts in `unaccounted_hosts`, and the checker excused them. A program that reads `ledger` still got a wrong number with 200, and the checker had become looser (see K135).

**Fix.** `GET /api/v1/status` answers 503 unless it is whole or `partial=true` is given. `reqpath status` and the UI ask for a part, and say what it lacks. Once blobs are lost, which lasts until a write-off and shows in `blobs_lost`, it answers as before.

**Cost.** A program that polls the route sees 503 while both copies of a checkpoint are out of reach.

**Tests.** `a_status_that_lacks_hosts_goes_only_to_those_who_ask_for_a_part`, and the checker's rule for ledgers on every seed.
