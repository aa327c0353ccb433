# The baseline

Later versions are timed against commit `d71c34b`, tagged `baseline`. It is the first at which the main job was checked
from end to end on a real cluster. The parts were built side by side, so it already holds some tuning.

All runs used three node processes on one 32-core AMD EPYC machine that was busy with other work.

| Input, replayed and exported | Inferred links | Joined links | Complete | Faults |
| --- | --- | --- | --- | --- |
| Real Node.js capture, 500 at once | 99.98% | | 99.94% | none |
| `busy`, seed 41 | 98.84%; worst instance 97.74% | 100% | 99.05% | none |
| `marrowgate` at 2%, seed 42, node 1 killed after 16 s | 98.68% | 100% | 98.19% | none |

In each, the ledger was exact and every span was exported once. An independent scorer gave the same JSON as
`reqpath score`.

| `reqpath bench --seed` | Spans per CPU second | Links | Timely requests complete in 10 s | p99 to final |
| --- | --- | --- | --- | --- |
| 43 | 47,409 | 98.76% | 99.79% | 7.7 s |
| 44 | 42,731 | 98.72% | 99.91% | 7.5 s |
| 45 | 45,980 | 98.71% | 99.94% | 7.6 s |

The same checks had failed on `96d7e0d`, a few commits earlier: 27% of traces were complete after the kill, and seed 44
gave 52%. We first blamed the overloaded machine. The reason `never_claimed` on 14,208 traces showed otherwise: each
view began with a horizon of zero, so the assembler's first sweep dated every fragment to 1970 and its second cut them
all loose. Exactly-once held throughout, so no check of the ledger could have found it.
