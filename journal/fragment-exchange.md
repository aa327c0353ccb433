# How fragments get to their root

A trace's fragments are linked on every node and must end on one. The budget was 1.5 µs of CPU per span, messages included.

## The protocol

Compared on paper, in bytes per fragment with a first guess of 70 bytes a span:

| option | a fragment crosses the network | bytes | why not |
| --- | --- | --- | --- |
| rounds that commit on all nodes | twice, and is written to disk | | one slow node stops every round |
| fragments go to the owner of their `seq`, then are pulled to the root | twice | 340 | the join's table holds whole fragments for seconds |
| subtrees are passed upward, level by level | once per level | 560 at depth 3 | quadratic in depth, and cycles need a protocol of their own |
| **fragments stay put; stubs meet at the owner of the `seq`; the root pulls** | once | 250 | |

Only the last was built. A claim is forwarded by the fragment that receives it, so a level costs one step and not a round
trip; that is what gets a trace 200 deep in before its deadline. It also lets a callee overtake its caller, so a count of
outstanding claims reaches zero too early. Checking the whole tree at each zero was 5% of the assembler's time. Now the root
sums a 64-bit hash of each address claimed and subtracts it on delivery.

## Making it cheap

Measured with the `measure` example on `marrowgate` at 8% scale with late agents. The machine was overloaded and runs
varied by a third, so each pair was run side by side, and only the two figures in one row can be compared.

| change | commit | ns per span, before and after | bytes per span |
| --- | --- | --- | --- |
| first version: a `Vec` of structs per fragment, fixed-width messages | `99585a3` | | 140 |
| read the memory behind 32 letters before handling any; judge a stub only if it is still alone after 400 ms | `1406bdf` | 2,100, 1,730 | 144 |
| hold fragments encoded, in blocks; decode once, at sealing | `e4fbb71` | 1,390, 900 | 153 |
| sort letters into fixed lanes, and read them in the shard that they are for (30% scale, 8 shards, 4 threads) | `1541c85` | 1,460, 1,600 | the same |
| variable-length differences instead of fixed widths (6 members) | `3c268e8` | 1,380, 1,490 | 159 to 58 |

The first guess was that encoding would dominate, so the first format was fixed-width. Both halves of that were wrong.

- With agents 5 s late nearly every trace waits, so the working set is gigabytes and the cost is waiting for memory and
  for the allocator's cold free lists. Keeping spans *encoded* was the largest gain.
- On six real machines at 3.1M spans a second, each byte between nodes cost about 20 ns in TLS and the kernel. Messages
  then cost 2.7 µs per span, more than all of assembling, and the benchmark in one process had counted none of it.
  That is why the last row was kept though it is slower here.

Lanes were kept though they measured slower too. A step had about ten parallel sections, each of which could wait
behind a long job of the link stage in the shared thread pool, and a backlog decoded into buffers as large as itself.
It now has two. That gain was not measured apart from the other changes.

The aim of 0.75 µs was not reached: the best run of the final code was 0.95. No function has more than a tenth of the
profile. Not tried: dropping the ten bytes that a callee's record shares with its caller's, and prefetch instructions,
which need `unsafe`.
