# Generating and checking 3.1M spans a second

**Problem.** The whole fleet must be generated in real time, open-loop, on 24 cores over three machines, and a ten-minute
run of 1.9 billion spans must be checked without exporting it.

## Cells

One discrete-event simulation of 2,400 hosts would need its threads and machines to agree on time every 100 µs, the
latency of a call. That was ruled out on paper. The fleet is instead 50 cells of 48 hosts that call only each other, each
with its own seed, thread and event queue. Parts then share nothing but a start time, and a cell's output is the same
at any scale.

Measured on a third of the fleet (816 hosts, 1.1M spans/s, 20 s) into a server that only acknowledges: 2.8 µs of CPU a
span with encoding and HTTP, 611 MiB, and batches at most 43 ms late. The model itself takes 1.0 to 1.7 µs on a loaded machine.
The event heap is the largest item at 15%; keeping far events in unsorted slots gave 1.1 to 1.4 µs against 1.0 to 1.7, which
is noise, so the plain heap stayed.

**What cells leave out.** No service is called by the whole fleet; shared services have replicas in each cell. A late or
dead agent touches only its cell's traces, where a central one might touch all. Joined calls connect clocks only within a
cell. Domains differ in load, speed and runtime, but share one call graph. The cluster cannot exploit cells, since it places
hosts and calls without knowing them, and sequence numbers still collide across the fleet.

**Twice the load** also doubles each instance's capacity. The busiest event loops are about 75% busy at the usual load, so otherwise
they would only queue, and the cluster would never see twice the spans.

## Checking

[benchmark-verdict.md](benchmark-verdict.md) has what was built on this later.

| option | why not, or why |
| --- | --- |
| export everything | over a terabyte of JSON. It is still done up to 5M spans |
| sample true traces and look each up | a trace's id is not known from its spans, and a wrong link moves a span to a trace that nobody asks for |
| keep the truth around each sampled window | it must reach as far as the longest request: about 2 GB a window on each generator |
| **sample the answers by time, and run the seed again** | every span is in exactly one trace, so this is fair to wrong and missing links, and the generators hold no truth |

Running again also gives the exact count of spans for the ledger, from neither the shippers nor the cluster. Its price is a
wait afterwards: by the figure above, 4 to 6 minutes on 8 cores after a ten-minute run. A sample cannot judge whole traces
or see a single missing span; the ledger covers the second.

A mistake in the first version (`fe2273a`): it kept only the truth of spans in the sample, so a `caused_by` that rightly pointed outside
the sample was reported as a fault. The truth of named spans is now kept too.

## The scorer

It was compared with an independent Python scorer on 489,000 spans of `marrowgate` with an incident and a dead agent, both
as reconstructed and with 15 kinds of fault put in at random, with and without `--after`. All four JSON reports were equal.
It took 1.0 s against 16.6 s.
