# K1001, K1002, K1003: a site that was cut off committed blobs that only it held

**Found by** two independent testers (models), with two sites of two nodes and a witness. The link between the sites failed, and both still reached the witness.

| Id | How it showed |
| --- | --- |
| K1001 | The site that was cut off died 3 s later. 426 to 912 acknowledged spans had to be written off, in three runs of three |
| K1002 | If the link reset connections or flapped, the other site sealed nothing for as long as the cut lasted, while `/ready` said 200 |
| K1003 | One OTLP request to the site that was out was refused, and yet committed. All look-ups of SDKs' spans and all backups then failed |

**Cause.** A put settled for two copies in its own site once its calls to the other had failed. The command then reached the leader through the witness, and the catalog admitted
any blob without asking who held it. Receipts, checkpoints and merges in one site replaced data that both had held.

K1002 had two more causes. Of workers with equally many broken paths the controller barred the highest id, which could be in the leader's site, the only one that can go on.
And a link that came back each time within a second got nobody barred, while every level of a tree waited for it.

**Fix.** [The catalog decides what is durable](../who-decides-what-is-durable.md), in one check before every command that admits a blob. A put asks the other site again until that takes a copy or is out.
A stale node refuses shipments and OTLP before it writes anything. The controller bars the site that does not lead, and keeps it from work for 30 s after three failures in 16 s.

**What the fix broke at first.** A second tester (a model) found two stops in it.

| Trigger | Cause | Fix, and its test |
| --- | --- | --- |
| One worker cannot call the other of two zones, which can call it | The controller barred the callee, which has no complaint of its own and so is not out. The caller kept its lease and could store nothing | Such a caller is barred first. `a_worker_that_alone_cannot_call_the_other_site_is_the_one_to_lose_its_lease` |
| A zone's disks are full while its nodes still run 0.3.0 | Their heartbeats do not say so, and upgraded writers waited for good | A writer also goes on if every node of the other zones answers that it is full. `a_put_settles_for_its_own_zone_if_the_other_says_that_it_is_full_but_not_if_it_is_silent` |

If the whole other zone is already benched when such a one-way cut begins, nobody complains, and the caller's traces wait until that bar ends.

**Tests.** The seeds from 200,000,000, and `crates/cluster/catalog/tests/state/sites.rs`, which tries every writer's command.
`one_site_goes_on_while_the_disks_of_the_other_have_no_room_for_blobs` shows that the rule does not stop a cluster.

**Cost.** When a link resets connections, acknowledgements wait until the other site is out: 2.6 s at the median and 3.2 s at worst in 40 seeds. Before, they went on at once, with one site's copies.
The blobs that are under way when a site comes back are written again. The catalog's own check needs feature level 6.
