# Three full disks were named as one

**Found by** an independent tester (a model).

**How it showed.** All disks were full and no node was ready, but `status` named only one. In a repeat it named none for 15 s.

**Cause.** Each node measured its disk every 30 s.

**Fix.** It measures every second while its puts are refused as full, and while its disk is full.

**Cost.** None on a cluster with room. A disk that fills alone, or on a node that writes nothing, is still named only within 30 s.

**Test.** `a_full_disk_is_named_only_while_it_is_full`. A simulated disk that is full takes no log either, so three at once were tried only on real nodes.
