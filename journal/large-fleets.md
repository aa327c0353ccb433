# Assembly among 24,000 hosts

The aim is that a span costs at most 1.5 times as much to assemble among 24,000 hosts as among 240. **It is missed:** the ratio fell from 3.0 to 1.8.

Both fleets make 100,000 spans a second. The large one also makes 96,000 batches, so each span bears most of a batch's cost, and it has 3.3 times as many traces. The aim leaves about 0.5 µs for all of that.

## What grew

No scan was left above 2%. Each host is visited four times a second, and by then nothing of it is in the cache. A look-up by name waited for the name's hash, the map's control bytes and the entry in turn, and
first for the instance if it began at a span. In ns a span, from one profile of `46ca3e88`:

| | 240 hosts | 24,000 |
| --- | --- | --- |
| Accepting: hushes, kept fragments, their clocks, habits | 104 | 354 |
| A span's site and method | 65 | 235 |
| A host's progress and anchor, and the survey | under 15 | 256 |
| Lone spans: routes, addresses, clocks and coverage | 55 | 430 |
| All | 1,449 | 3,015 |

## Changes

`measure marrowgate --seconds 20 --members 2`, with `--scale 0.1 --load 0.33` and with `--scale 10 --load 0.0033`. It is ns of CPU for a span once warm, in release builds, on an Intel Xeon virtual machine with two runnable
threads for each core. Like runs differed by 20% there, so only the pairs within a cell can be compared. Each ran side by side.

| Change | 240 hosts | 24,000 |
| --- | --- | --- |
| Asking for the standard maps' entries for 32 hosts before handling any. Dropped | | 3,112 to 3,296, in the test build |
| Maps that hash a name by its address and can be prefetched in steps; one record for a host's kept fragments; a lone span first asks only whether its peer has reported (`7827342b`) | 1,077 to 1,154 | 3,169 to 2,383 |
| That, the usual call joined without its sites, and small trees sealed together (`e0d59c48`) | 1,101 to 1,109; 1,105 to 1,167 | 2,885 to 1,755 |
| That, calls to virtual addresses too, and no look at an unchanged announcement (`e5eb062a`) | On one core: 1,019 to 1,013; 1,021 to 1,025; 1,053 to 1,008; 1,082 to 1,055. On two: 907 to 1,075 | 2,737 to 1,778 |
| Against that: spans that wait for the whole fleet are woken by its reports or a proof, and do not ask twice a second. Dropped | 1,383 to 1,392; 1,527 to 1,371 | 2,067 to 2,067; 2,143 to 2,136 |

All together, alternately on a quiet AMD EPYC machine. The last row is a real node's assembler at 93,000 spans a second, among 2,400 hosts against 240, where the aim is also 1.5.

| | `affc2e4c` | `57777cce` |
| --- | --- | --- |
| 240 hosts | 841; 1,010; 880 | 966; 955; 1,018 |
| 24,000 hosts | 2,591; 2,904; 2,652 | 1,719; 1,752; 1,786 |
| A real node, µs | 2.26 / 1.39; 2.54 / 1.62; 2.32 / 1.67 | 2.18 / 1.48; 2.12 / 1.50; 2.26 / 1.49 |
| and its ratio | 1.62; 1.57; 1.39 | 1.48; 1.41; 1.52 |

Afterwards a certain pair stopped reading its hosts' clocks, which was not timed.

The small fleet may have become up to a tenth dearer in `measure`, though not on the node. Against its old cost the ratio is 2.0.

- I expected the usual join to save a fifth among 240 hosts, since three in four calls take it and its stub has a third of the bytes. It only paid for the prefetching. That cost is in reading letters, where each number's place depends on the one before.
- A prefetch is not free here: each showed as 10 to 30 ns in the profile, which looks like walks of nested page tables. So the number of places that a batch touches counts, even once they overlap.
- A span that waits for the whole fleet is examined up to nine times, yet waking it instead gained nothing, and delayed one scene's trace beyond its test's limit. Counting showed why: over half of those looks are of spans on proven connections that wait for new hosts, as all are in so short a run.
- Among quiet hosts every request teaches the habits. With one step in eight teaching, no gain showed in one noisy run, so that was dropped too.

Two scans that `measure` never showed, since it has no catalog, are gone and were not timed. Each assembler went through the catalog's hosts in each step while any was behind, and after each change of any host's addresses.

## Not solved

- A batch still costs about 1 µs, spread over some twenty places, none above 0.1. Making a span cheaper for all fleets raises the ratio.
- Each turn of the linking goes through its seat's hosts.
