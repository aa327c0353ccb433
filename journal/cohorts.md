# Assembly in a large fleet

## The problem

At about 100,000 spans a second, a span's assembly cost 2.1 µs among 240 hosts and 26.9 µs among 24,000. Each span that met nobody scanned the late hosts, the recent losses
and, for two minutes after a start, all hosts. Every host's progress also went to every seat four times a second, which is 96,000 entries a second for each seat at that size.

## Options

| For progress | Result |
| --- | --- |
| A seat subscribes to the hosts that it waits for | Not built. It adds a round trip to each verdict, and in an incident every seat wants the same hubs |
| One watermark for each seat, with exceptions | Not built. A tenth of the agents are late, so either they are all exceptions, or a missing side waits 5 s for them |
| One watermark for each second of lateness | Taken. A missing side waits at most 1.75 s longer than its own host needs |

## Measured

`measure marrowgate --seconds 20 --members 2`, with `--scale 0.1 --load 0.33` and with `--scale 10 --load 0.0033`. It is µs of CPU for a span once warm, in a build without LTO, on a machine
with four runnable threads for each core. It was quieter for the last row and the later runs of the second, which ran side by side. The first row is from the earlier study, on a quieter machine.

| | 240 hosts | 24,000 hosts | ratio |
| --- | --- | --- | --- |
| `f070e7d` | 2.1 | 26.9 | 13 |
| Holes indexed by service | 1.58, 1.02, 0.79 | 8.43, 5.83, 4.29 | 5.3 and up |
| Cohorts, and fewer solutions of the clocks | 1.45 | 7.01 | 4.8 |
| A step with no fragment touches no table of the gatherer | 0.85, 0.90 | 3.84, 4.03 | 4.5 |

**The aim of 1.5 is missed.** The profile has no scan left above 3%. What remains is a cache miss in each of about eight tables that are keyed by host or process, and page faults.
The two loads also differ: the thin one has a batch for every span, and 3.3 times as many traces for its spans. Dense numbers for hosts, and one record for each, are the next step.

## Also changed

- When all anchors jumped at once, each host's step scanned all samples. They are now dropped together.
- A glossary kept every process and method for the life of its seat, and a new seat was told them all. A number is now given again once no fragment on the shelf can use it.
- The first list of newcomers had one entry for nearly every host, since agents that start in turn also report in turn: 2.1 MB in 15 s for 3,000 hosts, against 0.17 MB for 100. Contacts are now rounded to a second.

Interned names are still never freed. A `Name` is a plain reference that lasts as long as its process, so that needs another type.
