# Hosts that died long ago marked traces after a node's restart

**Found by** an independent tester (a model).

**How it showed.** A third of whole traces were `peer_unproven` and 8 s slow after one node's plain restart.

**Cause.** A new process took every host in the catalog that had not stopped for just seen, and waited 2 minutes for it.

**Fix.** Each checkpoint lists the hosts that its seat still waits for. A quiet host that is older than that list and not on it is given up at once.

**Tried.** Only thought through: listing the dead, who grow without bound; and going by a host's last report, which would give up on live hosts after
any long outage.

**Cost.** One name for each running host in each checkpoint.

**Test.** `a_new_process_does_not_wait_for_a_host_that_another_had_given_up`.
