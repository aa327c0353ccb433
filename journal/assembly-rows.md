# Rows, forms and one check for each letter

**Problem.** A span's way from its batch to its sealed tree was over a quarter of [the worst day's CPU](where-the-time-goes.md), about 4 µs a span.
The floor is 0.2 µs, and the aim was under 1. **That is missed:** assembly alone fell by about 40%, to 1.4 µs on a crowded machine.

## Where it went

The first guess was cache misses, since a waiting stub was a boxed span of 400 bytes. That held for the join only. Counting instructions
showed 11,800 for each span, most of them in writing and reading numbers, each with its own check of bounds and its own `Result`.

In an incident a span causes 0.39 stubs of open spans, 0.85 examinations, 0.93 verdicts, 0.56 claims and 0.58 deliveries.
It was also judged as alone 0.39 times, and 0.30 of those only asked again whether all hosts had reported.

## Changes

| Change | instructions a span | ns a span, three rounds | bytes of letters a span |
| --- | --- | --- | --- |
| Before | 11,815 | 2,364; 2,300; 2,485 | 37.0 |
| Every waiting stub is a row of 192 bytes, behind an index that a miss reads alone. A pair with an open side meets at once and sleeps. A span that waits for all hosts is not judged again meanwhile | 10,396 | 1,303; 1,776; 1,650 | 37.0 |
| A span's repeating facts are a number in the glossary, and a lone span's clock is read once | 9,095 | 1,430; 1,671; 1,593 | 33.6 |
| Bounds are checked once for a letter. Released fragments and a tree's pieces are found without a scan | 6,991 | 1,477; 1,396; 1,399 | 33.6 |

The digest of the sealed trees was the same for all four builds, with two seats and with six. Each round ran them side by side, in the development profile,
on 32 cores with over 100 runnable threads. So only the first step's time is clear of the noise; an earlier pair even had it 1% slower, under the profiler.
Instructions are callgrind's, in the assembler's calls of a shorter run that includes its cold start. The last count is from a draft whose shelf had larger blocks.

```sh
cargo run --release -p reqpath-assemble --example measure -- production --probes --scale 0.04 --seconds 18 --members 2 --incident 8
```

Of the 6,991 that remain, 1,180 put a span on the shelf and send its stub, 690 read letters, 440 read pieces into a tree, and about 900 are the join's.

Three smaller changes were not measured by themselves: a batch's spans are built in place, a checkpoint is compressed outside its lock, and it keeps each host's pace for the next owner.

## What went wrong

- The time until which a span waits for all hosts at first included the doubt about a clock that was not yet known. That delayed a trace, and a test caught it.
- A cheaper fingerprint of homes, and larger blocks on the shelf, each changed what recorded messages mean. Both were taken back.

## Not built

| Idea | Why not |
| --- | --- |
| Batches list open spans as changes | It would save about 25 bytes a span between nodes. But each batch would then need the one before, which a next owner, an express lane and a lost pack do not have |
| One decoded row from the batch to the segment | Smaller fields save about 15% of a `Span`. More needs every matcher to change. The shelf's bytes are also what letters carry, so they are not a second encoding |
| Clearing `agent_dropped` by proof | In 60 s of `production`, 57 of 113,499 whole requests had it. Most had no call out when a real call was lost on their host, as while waiting for a pool. Nothing tells them from its owner |
| Announcing unlinked spans after 350 ms, not 700 | Not tried. It should shorten the wait of roots on new connections, and costs more stubs |

## Live

Three nodes shared eight cores of the same crowded machine, on `production --probes`, without the last change. No run of the earlier build stands beside these.

| Run | in time | p50 to final | p99 | bytes a span between nodes |
| --- | --- | --- | --- | --- |
| `--scale 0.06`, with an incident | 99.72% | | | 236 |
| `--scale 0.04 --prompt-agents`, by mistake at a low priority | **83.33%, failed** | 0.74 s | 13.0 s | 251 |
| The same at the usual priority, judged from second 10 | 99.96% | 0.90 s | 3.4 s | 239 |
| The aim | | 0.8 s | 2 s | 190 |

In the first run the assembler took about a tenth of the nodes' CPU, decoding and checking batches 2%, and linking 44%.
In the second, one queue fell behind from the start; which was not traced. The late traces after a leader's loss were not measured again.
