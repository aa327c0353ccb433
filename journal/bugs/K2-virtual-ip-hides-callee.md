# K2: a late agent behind a partly monitored virtual IP (open)

**Found by** an independent tester (a model), on `5935a2f`.

**Tried.** Excusing no straggler for an address that has led to agents. One dead agent was then blamed for at least half of all traces, which fails `unmonitored_hosts_and_a_dead_agent_delay_only_the_traces_that_blame_it`, so it was undone.
