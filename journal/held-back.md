# A line of work that was not released

## The problem

`b7474d63` makes the flow the first engine and deletes the cheap matcher. On top of that it mends most of the wrong answers that were still open. It is in the history, but **its matcher and its speed work are not in the product.** Its mends of the cluster were [taken later](fourth-level.md).
`.ci/run` failed on it, at `32258df4`, in three ways that were not mended.

| Check | What it showed | Cause |
| --- | --- | --- |
| `browser`, the trace of 40,000 spans | Requests that each make 99 like calls at an even pace, one request at a time, lose 19,701 of 19,800 calls. Each is a complete trace of its own | It came with the first engine. That the flow takes them for a timer's is a guess |
| `faults`, `lose-at-busy-load` | Three complete traces rated over 0.99 lack a stored call | The cap of 0.99 was replaced by an estimate. With the cap, the product has such traces too and the judge passes them |
| Four tests of `ahead` | 2 to 4% of new traces are late after a cut | The express lane defers lone calls for a weak echo. `15e0fb7a` filters those; a trial form of it passed |

Two of its own new tests also had their floor on sure requests lowered, from 75 and 80% to 70%, with no independent check.

## What it holds

| Change | Result there |
| --- | --- |
| Scenarios A to D, a copy that ships an overtaken backlog, a host with no book | No span is stored twice. Each test fails without its mend, and a second model accepted them |
| Request counters after a revert | Each request counts once; 113 of 107 before |
| An agent that restarts with a backlog | Under 1% of new requests late at first, against 34 to 38% |
| Failing seeds | 2 of 2,237 failed, against 10 of about 3,400. `093f41c1` and `e9a8082c` mend those two |
| Scenario E | Mended for skips. A change of owner still parts late calls from their requests |
| The worst day's dip | A host that gives up 500 calls a second overflowed a table of 2,000, and after a node's loss all its requests were marked. At 0.02 of the fleet the worst 5 s went from 82.9% to 93.3, 99.1 and 99.7% |
| Rows 93 and 108 | Better, and still open. Late calls that pass as sure background work fell from 47 to 29% |
| N8, on new recordings | Within 10 points with evidence. From timing alone up to 22 too low. The shop's truth had two holes, which made the rows of 16 and 26 points |
| Linking `marrowgate` | **10.6 µs a span, against 6.7** |

That commit's `journal/` has the details, above all `suspects.md`, `seed-sweeps.md`, `skipping.md` and `full-size.md`. `4a9e5ac2` has fixtures of its formats.

## Checked by others

A model that wrote none of it made 26 fault runs of `079c3e04`, a commit of that line, with 18 million spans on 3 to 6 nodes. No acknowledged span was lost outside a write-off or stored twice, and no final trace changed.
Six runs failed its checker, by false alarms or these leads. Each showed once, with no control, and may hold for the product too.

- After a cut of 70 s, searches lacked three long requests without a warning, until those were sealed as `late`.
- In that run 1,258 of 14,416 sure traces were inexact, where 186 were expected.
- After an agent's restart, one trace was complete at 0.913 with 5 of its 7 spans.
- One overview was `calm` with all agents silent, though it warned of them.
- A lost spool's spans stay `in_flight` for 60 s or more.

In three alternating runs on a contended machine, spans per CPU second were:

| | `f070e7d` | `32258df4` |
| --- | --- | --- |
| `production` at 0.06, with an incident | 20,600; 27,700, failed; 23,000 | 19,500; 18,500; 23,600 |
| The same with probes | | 28,000; 29,000; 18,900 |
| `marrowgate` at 0.3 | 74,400; 81,300; 88,900 | 50,800; 43,200, failed; 31,300, failed |

## Options

| | Against it |
| --- | --- |
| Mend the three | Two had no mend, and each mend reshuffles the fault tests |
| Take the ledger's and the assembler's mends without the engine | They change packs, so they reshuffle too. Every reshuffle so far has failed two or three tests. **This should be done first** |
| **Take only the agent's mends** | Known doubles stay in the product |

Git counts the line as merged, so take its changes with `git cherry-pick` or `git checkout b7474d63 -- PATH`.

## What went wrong

- Mends of lost and doubled data were stacked on a redesign that had never passed CI. They should have gone onto the released line.
- The loop's fault was there before any of them, and the browser check finds it in 90 s. Nobody ran that check until the end, since it was not thought to test the matcher.
- Every test passed while the new engine got 4% on a real recording where the old one got 92%. Comparing both on recordings that neither was tuned to found that in minutes.

## The product's cost against `f070e7d`

`TMPDIR=/dev/shm scripts/bench-pinned 6 4 --seed 8801 --scale 0.3 --seconds 45 --prompt-agents --after 20`, alternately, at `7e037322`. [The manual](../docs/reference/performance.md#against-the-previous-release) has the figures.
A span costs 15.2 µs, against 10.8 and a floor of about 1. In the profiles over half of that rise is linking. The rest is packing segments, allocation, copying and queries.
None of it was worked on, since wrong answers are still open.
