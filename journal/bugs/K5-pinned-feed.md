# K5: a checkpoint that cannot be read pins the feed (not fixed)

**Found by** the project itself, by reading.

**How it shows.** While a checkpoint is out of reach or lost, no later pack or receipt is released, so the disks fill until it is back or written off.

**Cause.** The feed is trimmed only from its start, and an entry names the seats that it is for, not the groups.

**Tried.** Only on paper. Pushing that group's agents back frees nothing, since the other hosts' packs lie behind the same position. A fix needs entries that name groups, and trimming from the middle. Falling back to the previous checkpoint would cover one lost blob, but the same two disks take packs too, and hand-overs are only in the newest. Pushing back also trades the nodes' disks for the agents' spools, which drop spans when full. The tables of names between seats also still never shrink.

**Tests.** `known_issue_a_lost_checkpoint_does_not_pin_the_other_hosts_packs` and `known_issue_a_new_seat_is_not_told_the_names_of_long_gone_processes`, which are expected to fail.
