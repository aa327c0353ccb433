# K1006: a witness blocked an upgrade and a restore, and misled `init`

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A witness that was started before `finish-upgrade` exited, and that order then waited for it for ever. So did the restore of an older backup | It became a member first, and then refused a cluster below level 5, before it had introduced itself | It introduces itself at any level, and waits for level 5 with the other nodes, which this release reaches without an order |
| A node that was added after a witness lacked `[blobs.s3]`, and took no work | `init` copied the table from the file before, which was the witness's | It copies from the last node that is no witness |
| `init` printed the witness among the agents' addresses, and a witness's missing file came back as an ordinary node's | `init` did not record which host is a witness | The authority's file lists them |

**Tests.** `the_fourth_releases_backup_is_restored_beside_a_witness` and `a_witness_stays_one_and_is_no_model_for_later_nodes_or_a_target_for_agents`.

**Cost.** None.
