# Assembly among 24,000 hosts

The aim is that a span costs at most 1.5 times as much to assemble among 24,000 hosts as among 240. **It is missed.** On a loaded Intel Xeon virtual machine, in the optimised
test build, `measure` gave 4,051 against 1,162 ns and 3,112 against 971: 3.2 to 3.5 times.

Both fleets make 100,000 spans a second. The large one also makes 96,000 batches, so each span bears a whole batch's cost, and it has three times as many traces. The aim leaves about 0.5 µs for a batch.
Look-ups in hash maps took over a quarter of its profile, and the survey of a seat's own hosts 3%. Each batch visits about ten maps by host or process: coverage, clocks, lapses, hushes, kept fragments, their clocks, and sites.

| Change | Result |
| --- | --- |
| Asking for those entries for 32 hosts before handling any | 3,296 against 3,112 ns, side by side. Dropped |
| Finding the hosts that have backlogs by their keys | While any host was behind, each step of each assembler went through the catalog's hosts. `measure` has no catalog and never showed that. Taken, and not timed |

## Not solved

- One record for each host, found once for each batch, is the next thing to try.
- A change of any host's addresses still makes each assembler go through the catalog's hosts once, and each turn of the linking goes through its seat's.
- Every seat is told each cohort's watermark and each troubled host, whether or not it waits for them.
