# K1065: TLS is read though a rule has turned the probes off

**Found by** an independent tester (a model), with live agents.

**How it showed.** One set muted a process by its `command`, and a zone's set then named it by its port. All its calls were read inside TLS. So were they on a host with `cluster_may_reveal = false`, if the muting rule had a condition.

**Cause.** Muting went by the name that won, and not by the muting rule's conditions. A restricted host dropped every rule that had a condition.

**Fix.** Naming and muting are now two questions. The first rule that applies gives the name. Any rule mutes, by its conditions or by any name that the process could bear, and the name that won then joins the muted ones.
A restricted host, and an agent that cannot read a later release's set, keep the conditions for muting alone. The guard against renaming a muted service is gone, as a name can no longer undo anything.

**Cost.** Other processes that are given the same name are muted too. On a restricted host, whoever gives orders can learn from the probes' state whether a port, a control group or a program's path fits.

**Test.** `probes_stay_off_under_any_name`.
