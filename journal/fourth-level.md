# Feature level 4

**Problem.** The mends for [overtaking](suspects.md#what-the-agent-now-tells) were written when level 3 was unreleased, and changed its formats in place. Then `1cf00ac1` was released at that level.
By reading, it could not have decoded their shipments, packs, checkpoints or pulses, nor they its own.

| What changed | Now |
| --- | --- |
| Two sections of a shipment had more fields, in another order | They are as released. Two new sections add to them |
| A pack's and a book's `Overtaken` lost `last_number` | It has that again, and an optional parting. An agent of `1cf00ac1` names none, and still overtakes |
| A backlog may lie in several streams, which the two releases would number differently | An agent overtakes such a backlog only at level 4 |
| Suspects and losses had other fields in a checkpoint, so an upgrade forgot a write-off's period | The released fields are written and read too |
| A pulse had a new cause of a backlog | Only at level 4 |
| Segments had a new fact and a new word, which [an old node's merge lost](bugs/K740-an-old-node-rewrites-final-traces.md) | Only at level 4 |

| Option | Outcome |
| --- | --- |
| Stay at level 3 | Seats of both releases would work together, and their messages have changed. Not built |
| No overtaking at all below level 4 | Less code, but a cluster whose upgrade is not finished would lose what it has today. Not built |
| **Add to the released forms** | **Chosen** |

The way back forgets withheld request counts and the successions of streams, and joins the unexplained periods into one.
