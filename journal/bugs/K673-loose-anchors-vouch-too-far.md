# K673: a host with a loose anchor vouched for spans that it had not reported

**Found by** a model that ran a tester's script beside the fix of K671.

**How it showed.** On starved cores, 19 callees of a load's first second said `caller_missing` of stored calls. 1 of 2 runs, with no fault.

**Cause.** The recorded shipments show that every host's first answer took about 1.4 s, so the first anchors were 0.6 s off, and said so: ± 0.7 s. Joined calls then tied the hosts into a group.
A host in a group has the uncertainty of its calls, about 1 ms, though the group lies where its anchors put it. So a host's report was taken to reach 0.6 s further than it did.
When tight anchors moved the group, callees were dated rightly, and held against that old figure.

**Fix.** With an anchor that is looser than 125 ms, a report reaches no further than that anchor makes sure. The margin of 250 ms covers tighter ones.

**Cost.** While a host's anchor is that loose, spans that may have their other side there wait up to its uncertainty longer, as they did before it joined a group.

**Test.** `a_host_does_not_vouch_for_more_than_it_has_reported_when_tighter_anchors_move_all_clocks`.

**Left.** With the fix, 10 callees showed the same in one of four runs on cores with five times too much work. That run had six nodes and no fault. Its shipments were not kept, so the cause is not known.
