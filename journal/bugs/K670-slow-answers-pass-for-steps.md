# K670: slow answers passed for steps of hosts' clocks

**Found by** a rerun of [K70](K70-one-fast-clock-moves-cluster-time.md)'s case on busy cores.

**How it showed.** With one voter's clock 2% fast, 3 and 5 of 14 hosts were flagged as stepped, and 3 of 3,418 traces moved by up to 257 ms. On calm cores none did.

**Cause.** Two, both as old as `1cf00ac1`.

1. A reading lies somewhere within its round trip. A slow one that ruled the known value out, however narrowly, replaced it with its own middle. So a delay of 450 ms on one way moved a node's cluster time by 225 ms. An agent did the same.
2. An anchor's uncertainty had only the agent's round trip, and nothing for the node's own error. Any move of over 20 ms in a node's reading was thus a step of the host's clock.

**Fix.** A node knows each voter's usual round trip, and a reading that took longer moves the known one only as far as it must. An agent keeps its estimate against a slow answer that only just disagrees.
It also adds the small moves of its estimate, up to 100 ms, to its anchors' uncertainty, and lets that fade by 1 ms a second. A step of the host's own clock does not move the estimate, which hangs on the uptime, so it shows as sharply as before.

With each node also stopped again and again for 30 ms on average, in one run each:

| Program | Hosts flagged, of 14 | Traces moved by over 120 ms | At most |
| --- | --- | --- | --- |
| `1cf00ac1` | 9 | 75 | 432 ms |
| Before the fix | 9 | 80 | 294 ms |
| With it | 0 | 0 | 51 ms |

**Tried.** Only thought through: a larger least step, which would blind calm clusters too, and a field for the node's error in each answer, which a slewed node cannot know.

**Cost.** If a virtual machine's clocks all stand still for under 100 ms, its calls show that within about 2 s, and its anchors no longer do.

**Tests.** `answers_that_are_held_up_on_one_way_hardly_move_the_median` and `nodes_that_read_cluster_time_a_little_apart_do_not_pass_for_a_step_but_a_leap_shows`.
