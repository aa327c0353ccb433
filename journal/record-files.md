# Reading record files

A file's lines come in any order, a host may be an hour off, and memory must not grow with a time-ordered file. The link
stage also needs each span from its *start*, as an open span, while files are written in order of end.

| option | why not |
| --- | --- |
| load and sort | 136 bytes a span, without limit |
| stream through a reordering window | one long request or one shuffled file breaks it, and a bad line is found after half the output |
| parse once to survey and again to run | parsing is about a quarter of the cost, and a pipe cannot be read twice |
| **parse once, and spill sorted pages per host in the batch format** | |

The index of pages stays in memory, at 24 bytes for a page of up to 512 records. Repeated ids are found in 512 spilled parts,
one at a time.

Clocks are placed before anything runs, or the two sides of a call would be cut into batches an hour apart. A sample
chosen by `seq` keeps both sides of its calls whatever their order, and the assembler's own solver turns it into offsets.

Interning names was a tenth of the cost, from cores fighting over read locks, until each thread got a cache (`525963a`).
[reconstruct-cost.md](reconstruct-cost.md) has the rest of the work on speed.
