# K1013: after a cut or an overload, sealing stood still for minutes

**Found by** an independent tester (a model).

**How it showed.** At full size a cut of 30 s took 3 and 7 minutes to drain, beside idle cores. On five nodes of one core, sealing stood still for 27 to 212 s while hosts moved.

**Cause.** While a host changed hands its old owner put it into a cohort, at its old position. The heir then announced the host's whole backlog, once. The other workers either ignored that,
since only the worker that had put a host into a cohort could take it out, or let the old owner's later restatement overwrite it. Every request that needed all hosts' word then waited for that host, with no deadline.

Two more mistakes were of the same kind. A worker that loaded a checkpoint took all hosts in it for its own, also those that stayed with the writer, and could speak for them.
And a worker that got a host back before it had heard the owner between told nobody.

**Fix.** All progress bears its owner's tenure, and one of an earlier tenure is passed over. That replaces the rule about cohorts. A worker speaks only for hosts that its own linkers have told of.

What waited meanwhile was copied into every checkpoint. That now [has a limit](../room-for-a-backlog.md#what-a-checkpoint-copies), which `only_so_many_spans_that_wait_are_copied_into_checkpoints` tests.

**Tried and not kept.** Putting no host that is over 14 s behind into a cohort ended the standstill, and left the race for every nearer host. Moving no host in a backlog leaves a slow node its hosts.

**Cost.** One to three bytes in each host's news.

**Tests.** `an_earlier_owners_word_never_replaces_a_later_ones`, `an_owner_that_has_a_host_again_says_so_though_it_never_heard_the_one_between` and `a_checkpoints_reader_does_not_speak_for_a_host_that_stays`.
