# K25: a node with another S3 prefix passed for sound

**Found by** an independent tester (a model). After its crash 13 of 40 final traces could not be read.

**Cause.** The catalog knew only that a blob was in some bucket, and the writer's cache hid the fault.

**Fix.** Each profile names its bucket and prefix, and whether the node was let in with them. A node that differs from those in use waits before it opens its blobs. Until any is in use, a plurality that the unheard members cannot overturn decides.

**Test.** `most_founders_choose_the_store_and_no_newcomers_change_it`.

**Cost and limits.** A marker object was considered: it would also catch a wrong endpoint, but whichever founder wrote it first would decide, the mistaken one too. So a second store with the same bucket and prefix at another endpoint is not told apart. Founders with a store wait until most of them have started.

**What the first fix broke,** as an independent tester (a model) found. A waiting node could lead the catalog, and then
nobody handed out work: 0 of 1,500 spans were traced in 45 s. It now does a leader's duties while it waits. And when every
file had the same wrong prefix, all nodes were let in, found every blob absent (K39) and advised a write-off, which deleted
1,200 of 1,200 spans. A node whose place is new to it must now find one of the cluster's blobs there first. The tests are
`a_node_that_waits_for_its_store_leads_the_others` and `an_absent_object_is_lost_until_the_store_has_it_again`.

**Four more ways,** which an independent tester (a model) found.

| What | Fix | Test |
| --- | --- | --- |
| A founder without the table, or a node not yet restarted in a move to the store, worked on and could read nothing once the writer was down | No blob goes to a store until every member's file names one | `no_blob_goes_to_a_store_that_a_working_node_cannot_read` |
| With the table gone from every file, nodes were ready and no trace was readable | Blobs in a store keep any node without the table from work | `a_node_without_the_store_gets_no_work_and_brings_no_budget` |
| The look for the cluster's blobs tried the eight oldest, so an upgrade waited for ever behind a lifecycle rule | It lists the cluster's folder, and any blob of the table will do. A node that an earlier release left is believed without a look, or a lost bucket could not be written off | `an_absent_object_is_lost_until_the_store_has_it_again` |
| A node that waited said only that it was starting | `/ready` gives the cause | `a_node_that_waits_for_its_store_leads_the_others` |

A member that is down now holds back a move to the store until it returns or is removed.

**At the upgrade.** Believing a node that an earlier release left opened another way, which an independent tester (a model) found: the first file to be checked won, though it alone had a wrong prefix. The two right nodes were kept from
work, and the advised write-off deleted 300 of 300 traces. Members that have not yet told their store now count as unheard, and a node that has not looked for the blobs needs most files on its side. The test is
`at_an_upgrade_most_files_choose_the_store_and_not_the_first`. On S3 the first start after the upgrade therefore waits for over half of all nodes.
