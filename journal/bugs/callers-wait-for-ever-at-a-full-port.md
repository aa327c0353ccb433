# Agents beyond a node's limit of open files waited for ever

**Found by** an independent tester (a model), as a lead from reading.

**How it showed.** Under a hard limit of 1,024 files a node takes 512 connections. Agents ship several times a second, so none of these ever closes, and further agents, operators and Prometheus stay in the kernel's queue.

**Cause.** A place was freed only when its caller left or was idle for 30 s.

**Fix.** While no place is free, each answer closes its connection, so callers take turns.

**Tried.** Refusing to start under a low limit would stop small clusters that never reach it.

**Cost.** At the limit each shipment pays for a TLS handshake.

**Test.** `callers_that_are_never_idle_take_turns_at_too_few_places`.
