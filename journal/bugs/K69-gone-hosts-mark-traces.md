# K69: hosts that had left marked traces after a node's restart

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** With nine retired hosts, every trace was `peer_unproven` for 80 s.

**Cause.** A new process took each host in the catalog for just seen.

**Fix.** `KnownHost` says when a host left. One that is unheard and left before the last deadline is not waited for, and counts as not running for 2 minutes from then.

**Tests.** `a_new_process_does_not_wait_for_a_host_that_has_left`.
