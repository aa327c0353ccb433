# The format of stored traces

**The problem.** 25 bytes per span and copy, about 1 µs of CPU per span for writing, compaction and queries together,
and 200 look-ups a second. On paper a span holds some 14 bytes that nothing can predict (two nanosecond times, half a
TCP sequence number, half a port, sizes, a clock shift), and 8 more if its id is random. That leaves little for waste.

All figures are from `measure_store` on 4.6M spans of `marrowgate` at full scale, unless marked. The machine was
shared and busy: one binary's CPU times varied by up to a factor of two between runs, so small steps below are read
from profiles rather than from the totals.

## Parquet, or a format of our own

The plan was Parquet. We measured two column stores on the same spans instead of building a whole store on either.

| option | bytes per span | CPU to write | a trace by id |
| --- | --- | --- | --- |
| flat Parquet with zstd, as the export writes it (text ids, delta-coded times) | 43.5 | 1.6 µs and up | not measured |
| ClickHouse, tuned: binary ids, relative times, parent as a place (1.2M spans) | 23.4 | 0.9 to 1.2 µs with its merge | 13 to 17 ms |
| ours, with index and roll-ups | 14.6 | 0.5 to 0.7 µs with its merge | 1.3 to 2.4 ms |

The tuned columns show what a tuned Parquet schema could hope for: it would just meet 25 bytes, with no index and with
counted ids. A column does not know that the callee's row repeats the caller's sequence number, sizes and endpoints, or
that a start is a short gap after the previous sibling's end. And a look-up must decompress a page of every column.

So a trace is written as a walk of its tree, each value as its difference from what the walk already knows. Each field
of each operation or instance gets a fixed or an exponential Golomb code, fitted once per commit. A constant costs no
bits. Because the codes do not adapt, one trace decodes without its neighbours. An adaptive arithmetic coder might save
a little more but would lose that, and was not built. Parquet remains as the export.

Ids decide the rest. Ids that count up from a random base in each agent cost under 2 bytes. With every id replaced by a
hash, 1.2M spans took 20.7 bytes each instead of 14.1, which still fits.

## Making it fast

The first version (39139fb) took 0.9 to 1.1 µs a span, where we had guessed 0.3.

| finding in the profile | change | result |
| --- | --- | --- |
| The encoder's tables were larger than the L2 cache, and three passes each fetched the traces from memory | Encode traces with the same root together, do all work on a trace at once, and put the bodies back in order after | 1.09 to 0.78 µs |
| The index hashed each span twice more, and then had to sort its lists | Build lists from the encoder's own numbers, by counting (both in aa1b2ba) | 0.4 to 0.6 µs, with the next row |
| Writing bits took a fifth of the time | Wrong guess: mispredicted branches. A writer without them kept the same share, so the loop now also skips the fields that are constant | |
| `ZSTD_createDCtx` was 4.5% of the whole run | Reuse contexts | with the next row, a look-up from 3-5 ms to 1.3-2.4 ms |
| A look-up interned all 2,400 hosts' names to use about 17 | Names are resolved when first used (b26b1b5) | |
| A search decompressed and interned a small dictionary for each page of rows | One dictionary for each segment | a search by service from 22-32 ms to 9 ms |

Writing bits is still a fifth of the time. A third writer, which kept its state in registers and did not skip constants,
took 374 ns a span against 371, and was dropped.

Dense index lists became bitmaps (22ce676), to speed up the search that visits every segment. That search did not get
measurably quicker from a cold cache (123 ms before, 116 to 184 ms after). They cost 0.02 bytes a span, and stayed.

## On a cluster at full load

We had judged that decoding a page of 512 rows to use one or two was cheap enough to leave. On six machines at peak it
took 1% of all cores, on the async threads that also carry ingest, and look-ups had a p99 of 180 to 400 ms.

Rows now have one width in each page, so any one is read alone (f7ea59e). On a new seed, a search by service fell
from 5-9 ms to 1.3-2.0 ms and a look-up from 2.2 ms to 1.1-1.7 ms, for 0.2 bytes a span. With four spans to a trace it
costs up to 1.7. The same commit gives queries their own threads. What remains of a cold look-up is mostly unpacking
the part's whole dictionary of codes.
