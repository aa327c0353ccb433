# K41: a waiting copy took a member's address for good

**Found by** an independent tester (a model).

**How it showed.** After a pause of 1.2 s the member got no more blobs.

**Cause.** One missed survey let the copy move the seat, and only a starting node ever moved it.

**Fix.** The leader moves no seat whose node still answers, and a running node takes its address back.

**Test.** `a_member_gets_its_address_back_from_a_copy_of_its_disk`.

**Cost and limits.** None seen.
