# What `reconstruct` costs besides matching

The goal is 200,000 spans per CPU second, or 5 µs a span, on all cores. On `marrowgate` at 2% scale for 30 s it took 10 to 11 µs
on four threads and 13 to 14 on 32. The matcher's own functions were about half. The machine was overloaded throughout,
so only figures in one row can be compared. Runs with the greedy matcher gave the same bytes before and after the changes to
sorting, writing and paging.

## Idle threads

The largest single cost was having 32 threads. With the greedy matcher a span took 5.4 µs on four and 8.3 to 9.5 on 32. A rayon
thread that runs out of work searches all the others' queues for a while before it sleeps, and a run had well over a
thousand short parallel sections: three for each block that was read, and one for each pass of the assembler.

| option | commit | result, on 32 threads |
| --- | --- | --- |
| read a block, parse it in parallel, sort it by host, spill in parallel | `8f0abee` | reading took 3.7 µs, half of it in the kernel, partly on the temporary file's lock |
| **each thread reads a piece, parses it and adds it to the hosts' pages; one buffered writer** | `4d4f218` | 1.9 µs |
| **at most eight such threads**, since the serial part is over a tenth | `73339ab` | 1.4 to 1.9 µs before, 1.3 after |
| assemble and write in the common pool | `8f0abee` | 4.9 µs for all but reading |
| in a pool of their own, a quarter as large | `4d4f218` | 4.6 µs, but twice the wall time on four cores, so it became a third |
| **a third of the threads that linking can keep busy** | `a47c13c` | 0.2 to 0.9 µs less again, and half as many sleeps |
| one step of the assembler for each second, not four | not kept | 0.2 µs less, but a quarter of the clock samples, and deadlines rounded to a second |

## JSON

| ns a span, in pairs run together | read a record | write a trace's span |
| --- | --- | --- |
| `serde_json`, then `sonic-rs` | 931, 885 | 427, 363 |
| `serde_json`, then **a short cut through serde** (`49514c3`) | 710, 505 | 429, 277 |

We had expected a SIMD library to settle it. It gained little in a build for any x86-64, on strings this short. A hand-written
writer and parser for each format would be a second definition of it. The short cut is neither: it is a serde backend that
knows only plain lines and hands anything else, errors included, to `serde_json`. Property tests compare the two, and 150
damaged files gave the same messages before and after. It is 400 lines for 0.35 µs, which would not be worth it with a looser goal.

## Rehearsal

Each host's first seconds are linked twice, and a cold matcher is at its dearest. Inferred links right, in percent:

| rehearsed | none | 3 s | 5 s | 10 s |
| --- | --- | --- | --- | --- |
| `marrowgate` | 98.76 | 98.90 | 98.92 | 98.91 |
| `busy` | 98.67 | 98.79 | 98.79 | 98.82 |
| `incident` | 88.67 | 88.74 | 88.88 | 88.85 |
| real Go | 97.65 | 97.67 | 97.70 | 97.64 |
| real Java | 98.27 | 98.36 | 98.41 | 98.41 |
| real Node, in an incident | 99.10 | 99.03 | 99.13 | 99.11 |

So it is 4 s, and up to 10 for a host that has not yet shown 1,000 spans. That still costs 1.3 µs a span on a 30 s file.
Rehearsing in the matcher's long rounds saved 0.2 µs of that, and rehearsing a quarter of the hosts first, to lend their
models to the rest, saved nothing. Neither was kept.

## Memory

We blamed page faults on the allocator giving memory back too soon. Keeping it for 15 s changed nothing, and nor did
turning huge pages off. They are first touches, which cost this virtual machine up to 0.8 µs a span on a short file. Peak
memory is 320 MB on four threads and 610 on 32, and the same for 120 s of traffic as for 30 s.

## What is left

The goal is missed; `docs/performance.md` has the figures. Of 6.6 µs on the 120 s file, the matcher's functions are 2.6, parsing 0.7,
assembling 0.6, writing 0.3, paging and cutting batches 0.2, and decompressing the input 0.3. The kernel and idle threads
take 0.7. The last 1.2 is allocating, copying and sorting, which the matcher shares. On a short file of many hosts the matcher's
cold start is most of the cost.

## The other commands that read files

For 1.9M spans, in seconds. On 6,000 spans each took under 0.1 s.

| command | before | after | why |
| --- | --- | --- | --- |
| `score` | 5.5 | 3.0 | one thread parsed each file, and checked every trace |
| `view`, until it serves | 2.8 | 1.2 | the same |
| `export` to `.gz` | 3.8 | 2.4 | `zlib-rs`, whose file is 12% larger at this level, and the short cut |
| `sim --out` | 8.1 | not changed | it simulates twice, since the truth's tags need each instance's mean load, and a cell has one thread |

`replay` kept pace with 6.2M spans from 480 hosts at 620,000 a second, for 2.1 µs of CPU a span, reading included.

## By hand after all

The goal became twice the release's speed, so the short cut through serde was no longer enough. For `marrowgate` (seed 21, 1.9M spans, four threads, a busy machine), in ns a span by `perf`:

| | before | after | floor, estimated |
| --- | --- | --- | --- |
| all functions of `records`, release build | 961 | 498 | 250 |
| of which parsing a line, with its names | about 600 | about 280 | 120 |
| of which writing a span | about 330 | 140 | 80 |
| copying memory, for all crates | 529 | 286 | |

The two profiles were taken 45 minutes apart, and the machine's load differed. Side by side without LTO, and before its last tuning, the change took 1.2 µs off 12.6, with the same bytes out.

The parser does not fix the order of fields. It remembers the 16 bytes that followed each field, so another tool's order and spacing are as fast, and any line that it does not like goes to serde, errors included.
The serde forms remain the definition, and property tests hold both hand-written ones to them.

Rehearsing for 0, 2 and 4 s now links 99.11, 99.16 and 99.17% of that file, and costs 3.9, 4.2 and 4.3 µs in the matcher's functions. It stays at 4 s, since real recordings were not tried again.

**The goal is missed.** Run alternately on three threads, `5aeb9ab` took 12.5 and 12.2 s of CPU for that file, and `a9d4376`, built without LTO, 9.7 and 10.2: 1.2 to 1.3 times as fast. On
`production` (seed 22, 1.9M spans, one run each, half an hour apart) they took 89 and 73 s. All outside the matcher's functions is now under 3 µs a span, of which the matcher's own allocating and sorting are a part. That is over half
of the 3.3 µs that twice the release's speed allows on `marrowgate`, and under a tenth of `production`'s 39. There the wall time is three quarters of the CPU time, probably since one host has one thread.

## Why few cores are busy

I sampled the runnable threads ten times a second, on 6.2 million spans of `marrowgate` at five cells and a loaded machine. Reading, assembling and writing hardly show.
The rehearsal and each round begin with all 32 threads, and spend most of their time with one. In a replay of one cell, its busiest host takes 4.0 of the 12.3 CPU seconds of linking, and the next 0.65.
So one process's matcher is the critical path, and the rehearsal, in which it starts cold, is about a quarter of the run.

Each round now starts with the hosts that were slowest in the last. That changes no link, and can gain at most the time of the other hosts' work. It has not been timed.

Four times the speed needs more: a cheaper matcher for that process, or several linkers for it, each on its own stretch of time with an overlap. Neither is done.
