# K450: an outage just after a late host's first contact left parted traces complete

**Found by** seed 10400366, once other changes had reshuffled it.

**How it showed.** Seven traces lacked the other side of a call through a virtual IP, and were complete.

**Cause.** That side was sealed before the late host was known. The host's spans then fell into an outage's backlog, in which both sides are taken to have waited, so meeting nobody passed for proof.

**Fix.** A span from before its host's first contact proves nothing by being alone, also in an outage.

**Test.** `ordeals_that_once_failed_pass`.
