# K208: founders were fixed for good

**Found by** independent testers (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A restore waited for a founder that had been removed | An empty node has only its file, which `init` never shortens | On the backup's own members, it waits for those instead. The first founder among them founds the cluster |
| A second installation of the chart with fewer nodes waited for the first's | The founders were in the Secrets | The chart tells `init` that its hosts are all there are. A node that waits starts again when its `founders` change |
| An upgrade of a failed installation never founded | The Job was rendered only at an installation, since founding at each upgrade would hide a loss of all volumes | The first `init` leaves an order in a Secret. An upgrade's Job founds only while that is unspent |

**A wrong first fix** waited only for the founders that were left. A tester then restored on the last of them while their two replacements were down, and got two clusters.
And where no founder was left, it waited for members that it had never asked (K573).

**Not chosen.** Waiting only for the nodes in `--from`: a port-forward names one. Waiting for a majority: the first nodes would get every copy, and a disk budget would refuse the restore.

**Tests.** `second_tries.rs` and `chart.rs` in `crates/cli/tests/cluster`, and `a_backup_is_restored_on_its_members_though_none_is_a_founder`.

**Left.** A member that is dead and was never removed is still waited for, since it may be running as the old cluster. The message now says what to do.
