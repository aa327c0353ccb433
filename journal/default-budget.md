# A default budget that does not fall

The default budget followed the disks, so a missing volume or a removed node deleted traces.

| Option | Why not, or why |
| --- | --- |
| Let it fall after a delay | It only puts the deletion off |
| Refuse `remove` without `--accept-data-loss` | It does nothing for a disk that shrinks |
| Never let it fall | Six nodes at half that become three are full, and then refuse new spans for hours |
| Keep the highest mark, capped at nine tenths of what can be placed | A tiny second node of two would cap it at almost nothing |
| Keep the highest mark, capped at nine tenths of the pooled disks or of the largest | Chosen. No arrival lowers the cap, and it bites only when the traces hardly fit |

The mark is of one copy, so that growing from one node to three does not divide it. It moves only at level 2, where every
node applies the same rule.
