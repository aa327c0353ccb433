# K306: after an upgrade, groups and instances lacked the earlier requests

**Found by** an independent tester (a model). A host had 1,082 requests and 404 failures stored, and its group showed 409 and none, unmarked.

**Cause.** Earlier segments have no roll-ups by instance, and nothing noticed.

**Fix.** `Sources::members` holds those roll-ups against the ones by operation, which every release has. If they are short, it counts the period anew from the traces,
as an overview with labels does, and takes the fuller count of each step. If that took a sample, or retention has thinned the traces, the answer says so.

**Not chosen.** Counting each old segment as its digest is made. That decodes all stored traces after an upgrade, and misses segments that compaction has merged with new ones.

**Test.** `groups_and_instances_count_requests_that_have_no_roll_up_by_instance_or_say_so`.

**Cost.** One more roll-up of one step for each such question.
