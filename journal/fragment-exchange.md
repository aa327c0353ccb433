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

## Waiting less for memory

That left 1.3 µs, and a flat profile: no function had a tenth. Annotated, nearly every hot instruction was a load, at
the end of a chain of two to four. Old and new ran side by side again, without the first 12 s, whose rechecks of unknown
routes had been a quarter of a run.

| change | commit | ns per span, before and after | bytes per span |
| --- | --- | --- | --- |
| a fragment is one run of bytes whose serial number is its address; trees in a slab; spans decoded straight into the trace; a callee leaves behind what its caller knows | `1025adc` | 1,526, 1,271 | 57.5 to 53 |
| prefetch instructions instead of reads, a chained table for the join, a wheel of alarms (with the row above) | `6ba131f` | 1,258, 751 | 55.6 to 51.3 |
| also prefetch where buffers will be *written* | the same | 921, 833 | |
| with 2,400 hosts, warm a tree's sites and clocks before laying it out | `a49f997` | a third off sealing's share | |
| the same for the routes and addresses of due stubs | not kept | 1,173, 1,247 | |
| all together, three new seeds | `bd3fa58` against `a49f997` | 1,268, 942; 1,388, 747; 1,376, 727 | 55.4 to 51.2 |
| all together, 2,400 hosts at a tenth of their load | the same, in separate runs | 1,940, 1,170 to 1,280 | 61 to 57 |

The aim was to halve it. The gain is 26 to 47%, and the spread is the machine's.

- We had thought that reading memory in a tight loop was as good as a prefetch. It is not: whether a stub has a partner
  is a coin toss, and each mispredicted branch ended the overlap. A library's hash table cannot be prefetched in steps,
  which is why the join has its own. The `branches` crate gives the instruction without `unsafe`.
- A write to a cold buffer looks free in a profile, and is paid for by the next load.
- Alarms were kept until they rang, so each span that was ever announced as open left one for 15 minutes. That is 0.13 a
  span, or about 290 MB on a node at the peak, which no run had been long enough to show. The wheel reaches 13 s.

Of each span's letters, before a fifth stays on its own node, stubs were 26 bytes, open stubs 3, verdicts 5, claims 5 and
deliveries 32. Two further savings were worked out and not built. Slim stubs, with the rest fetched when a stub stays alone, save
13 bytes on the three quarters that meet plainly, and pay most of it back on the others, with two more hops. Leaving a
call's random id out of its stub saves 4 bytes, but a late callee needs that id after its caller has been sealed.

## Fewer threads, lanes and ticks

A real node's profile put the assembler's own functions at about 0.6 µs a span, with none over 0.08, and the thread pool's waking and spinning at 6% of all CPU, or 0.85 µs. The
floor is about 0.25, by estimate: five misses of memory when overlapped, and 120 bytes written and read. So the protocol stayed, and the work went into what surrounds it.

| change | commit | gain |
| --- | --- | --- |
| A step stays on one thread under 40,000 letters, not 4,096, and a node has a shard for two cores | `d6309ae` | with the next four rows, below |
| Stubs fill as many lanes as the recipient has shards, not 16, and empty lanes are not sent | the same | |
| A host's progress is a number and a step in time, written once for all peers | the same | about 4 bytes, from about 35 |
| Confidences in parts of 10,000; ids against ordinals; a stub's start in microseconds | the same | |
| A span behind a virtual IP first waits for all hosts, where it used to ask after each; a receipt is a bitmap | the same | |
| Ingest checks a batch without building its spans | `7d08145` | 29 to 20 ns in cache, and 136 bytes of fresh memory |
| Steps begin on events, at least 2 ms a seat apart | `d6309ae` | at six seats a hop waits 12 ms at most, not 20, and an idle seat steps 5 times a second, not 50. Not measured by itself |

| `measure`, once warm, six members, old with 8 shards and new with 4, side by side on a busy machine | ns a span | bytes a span |
| --- | --- | --- |
| `marrowgate` at 0.06, seed 904, `a1b6029` against `d6309ae` | 1,253, 1,016 | 53.8, 48.7 |
| `production`, the same | 1,975, 1,133 | 52.4, 48.2 |
| `marrowgate` at 0.04, seed 911, `a1b6029` against `7d08145` | 1,929, 798 | 56.0, 50.5 |
| `production`, the same | 2,369, 1,354 | 58.2, 51.3 |

The rows of `d6309ae` were not measured apart. Rounding a stub's start to 1,024 ns was tried first, and moved round offsets by 160 ns.

Two redesigns were worked out and not built. A stub of only a key and an address would save about 11 bytes and 0.15 µs, which is 1% of today's span, but every judgement of a lone span
would need two more hops. Sending a callee straight to its caller's seat halves the stubs, but ties the join to who owns a host, which is what changes in a failure.

## Messages that can change

The envelope was positional, and its checksum was seeded with a version, so two builds refused each other. Named fields, as in the other messages, would cost more than the letters
themselves. Instead there are three places to add to, each with a length: parts of a message, a spare kind of letter, and a spare flag on a span. Unused they cost nothing, and the first was used an hour later for
lost calls. Held fragments stay encoded, which is why a span's extra bytes have their own flag and do not follow the message's format.
