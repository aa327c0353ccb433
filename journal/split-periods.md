# A backlog that does not fit in memory

**Problem (K952).** Three nodes of 300 MiB carry 23,000 spans a second, and get 370,000 for 40 s. With [the earlier rules](memory-limit.md) they passed their limit, and then stood at 90% for good.
Matchers and assemblers hold some seconds of traffic however slowly they are given it, so a stop frees nothing.

## Options

| Option | Verdict |
| --- | --- |
| Spill matchers and assemblers to the disk | Not built. Traces would stay whole, but the join needs random access to all that waits |
| Store each span as a trace, past the assemblers | Not built. It loses every link, and the other sides must be marked anyway |
| Let the horizon leap, so that all deadlines pass | Not built. Given-up sides are then kept for 2 minutes at 216 bytes each, and the horizon cannot go back |
| Each assembler gives up by itself | Not built. It must forget what it gives up, and a next worker would then deny those calls |
| **The controller logs a period, in which spans wait for nobody and are forgotten** | Taken. What is held then leaves without more input, so credit bounds it |

The traces get the reasons that a forgotten side has always given, so readers and the counts of users' requests need nothing new.

## Results

Builds with debug assertions and a sampling allocator, the three nodes on two cores of a machine with a load of 100 to 190. One run each, and each row includes those above.

| Change | Peaks, MiB | Sealed a second, afterwards |
| --- | --- | --- |
| None | 313, 322, 325 | 284 |
| Split periods; the stop at 90% lasts 30 s; freed memory goes back at once | 319, 290, 316 | 24,000 |
| A host that must be flushed goes before all others | 290, 266, 292 | 21,000 |
| What is taken in a tenth of a second follows the free memory. No sampler from here on | 302, 298, 270: **one was killed** | 39,000 |
| Flushes count as taken, a tenth of the limit is kept in reserve, and the split also begins when the waiting spans could fill what is free | 284, 260, 277 | 22,000 |

In the simulation, where spans are all that grows, a twelvefold burst stalled the earlier code with 106,000 spans unsealed. It now drains at 74 to 91% of the limit, in eight runs of which four lose the leader.

## Wrong guesses, and what else grew

- **I expected the assembler to be the memory.** Half of the resident size was not live: 177 MiB against 69 in calm traffic, and 272 against 142 at the stop.
  Without huge pages a calm node took 161 MiB, and with no delay before memory goes back 120. Fewer kept pages and more collections gave 114, and were left out.
- **Flushing came last.** A host that had just taken a step was furthest ahead, so all others took theirs first, and every matcher was full at once.
- **The first split made the peak.** In the simulation it freed so much that the pressure ended. Ten seconds of batches could still be in time, and were linked at once: 792% of the limit.
  So what a worker takes in each tenth of a second now follows its free memory, whatever the pressure.
- **Waiting spans leave together,** and three nodes' gather at one root's worker. With the split beginning only at 82%, the simulation peaked at 103 to 120%.
- **The end of a catch-up was split too,** though its traffic was calm. Batches that could be in time did not keep in step until a worker held 50,000 spans, whatever its limit.
- These followed the traffic and not the limit, and were found by reading: requests' bodies (512 MiB), announced spans (3 million), split requests that had been sealed (65,536 for each host), and 3 s of whole calls that had lost their requests.

## Not solved

- A node still needs room for its processes' models and recent responses, for every open span, and for its busiest host's largest batch. Those took about 85% of 300 MiB here, with the allocator's share.
- No run had a real cgroup's limit. Queries have limits of their own.
