# K50: one host with 70,000 instances held up the cluster

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** Up to 3,317 of the other hosts' 4,900 traces were late, and nodes were benched in turn.

**Cause.** In each step the assembler compared each of a host's lulls with each of its watches.

**Fix.** Watches are kept by process.

**Cost.** A step still visits each process that the host has had in the last 15 minutes.

**Test.** `a_host_with_very_many_processes_costs_no_more_than_in_proportion`.
