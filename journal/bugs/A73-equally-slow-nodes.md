# A73: two equally slow nodes both kept their seats

**Found by** a model that read the journal.

**How it showed.** With two of six nodes stuck at one point, neither was set aside, and all traces waited for them.

**Cause.** Nodes that stop together were taken to have one large job, however long that lasted.

**Fix.** They get 8 s where one alone gets 1 s, and the others must have room for the work of them all. The 8 s are a guess.

**Test.** `two_nodes_that_are_equally_slow_are_set_aside_unless_that_soon_passes`. It was not tried on real nodes.

**Left.** If most nodes are slow, all stay: the rest could not do their work.
