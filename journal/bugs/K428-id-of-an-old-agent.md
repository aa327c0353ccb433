# K428: a stored request's id "was never seen" while its agent was of the earlier release

**Found by** an independent tester (a model), with upgraded nodes and one agent that was not.

**Cause.** `Absence::of` knew only of retention. It ignored hosts that record no ids, and the answer's own coverage too.

**Fix.** An id is denied only if the time in which it can have been used is whole, and no host recorded requests without facts then.
Such hosts are sought in an even sample of 100 traces, and then in the newest trace of up to 32 hosts that have no labels and that the sample missed.

**Tests.** `no_id_is_denied_while_one_quiet_host_records_none`, and `an_id_is_found_with_no_time_and_its_absence_is_explained`.

**What is left.** The status does not say which agents send ids. So a host that has since been upgraded is missed if its earlier requests are in under about 1% of the period's traces.
