# K1015: while hosts moved, a backlog grew on nodes that could work it off

**Found by** an independent tester (a model).

**How it showed.** After a cut of 30 s, five nodes reported stolen time in turn. They sealed 0.19 to 0.55 of the load, and 2.3 to 2.6 times it once the moves had ended.

**Cause.** An heir began at the host's oldest unsealed batch, 7 to 20 s back, and all hosts on all workers kept in step with it. Each move also ended the live window.
Every host's last 8 s were then linked again, and the backlog pipelines rested meanwhile.

**Fix.** A host is handed over at its linked position, in both pipelines, and the live window goes on. [The decision](../cheap-moves.md) has the options.

**Cost.** A hand-over's checkpoint has a byte for each batch of the host, and the ordinals that its live pipeline has linked. It waits for a step of that pipeline. The live window still ends until feature level 6.

**Tests.** `moves_end_no_live_window_and_rewind_no_backlog` and `a_hand_over_ends_a_live_window_only_before_the_sixth_level`.
