# One clock that showed 1970 kept a restarted cluster down

**Found by** an independent tester (a model).

**How it showed.** After a restart of all three nodes, one of which had lost the time, none served. With 1977 all did.

**Cause.** rcgen's certificates begin in 1975, so that node refused its peers', and a full restart waits for every voter.

**Fix.** Certificates begin on 1 January 1970, the earliest date that webpki reads.

**Cost and limits.** Certificates that were issued earlier keep their date until the credentials are changed.

**Test.** `a_nodes_certificate_holds_from_the_first_second_of_1970`.
