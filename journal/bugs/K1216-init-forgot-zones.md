# K1216: `init` brought a missing file back without its zone

**Found by** an independent tester (a model). The nodes' files had been moved to their machines, and `init` was run to get one again. The node came back with no zone, and so counted
as a site of its own: two copies in its real site were then enough for an acknowledgement. The witness came back as an ordinary node.

**Cause.** The authority's file kept only the nodes' addresses.

**Fix.** It keeps their zones too, and [which are witnesses](K1006-witness-and-the-operators-tools.md). Each run takes them from the files that are there, so a folder of an earlier release learns them as well.

**Left.** If an earlier release wrote the folder and the files are gone already, the zones must be named again. So must `--data`.

**Test.** `a_missing_file_comes_back_with_its_zone`.

**Cost.** None.
