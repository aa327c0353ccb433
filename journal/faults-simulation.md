# Judging the cluster in a simulation

## The problem

Each part had its own fault tests, against a model of its neighbours. Nothing had run the parts together under faults,
and three of the five promises belong to no single part. A failure in real processes cannot be replayed.

## Decisions

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What the checker sees | Assertions on the catalog's state; or only what clients sent and got | Clients only. It then serves real processes too, and cannot share a wrong assumption with the catalog. Faults may look inside, to aim |
| How to judge "within 10 s" | First sight minus the root's end; or proof of absence | Absence: a caught-up export page that was asked for after the deadline and lacked a trace that later came as complete. First sight would blame the cluster for the reader's polling, and needs an excuse for every outage |
| Whose clock | The trace's `sealed_ns`; or the checker's | Both. The stamp alone passed every run of the late-commit bug in [faults-found.md](faults-found.md) |
| Retention | Leave it off; or allow for it | Allow: a trace may vanish only after its age, and spans that no reader saw must fit in the ledger's `expired`. Under a disk budget any trace may go, so that sixth of the seeds checks durability by counts alone |
| Hitting the moment between write and commit | Hooks in the shipped code; or a wrapper around the simulated network | The wrapper. A blob's first remote copy is what its commit waits for, so the fault falls just before the proposal or up to 8 ms after |
| Overload | A cost model for CPU; or slow disks | Disks that take half of the bytes that they have been getting. Simulated work takes no time, and a cost model would have been a guess. Real processes cover CPU |
| Where the rig lives | A plain dependency on the simulation; or a feature | A feature that only tests and examples switch on. Cargo unifies features, so the other way would have put the simulation into the shipped binary |

A seed costs about 2 s of CPU for 60 to 90 simulated seconds. No function stands out but openraft's own checks, 30% of a
debug build: the cost is the cluster's ticking, not its spans.

## Planted bugs

`scripts/plant-bugs` holds the edits, and applies, runs and removes each.

| Bug | Promise | Caught as | In |
| --- | --- | --- | --- |
| Blobs are acknowledged before their sync | 1 | no node gives all its traces | 6 of 32 seeds |
| Ingest acknowledges a batch whose write failed | 1 | spans in no trace, or stored twice; the ledger lacks them | 3 of 32 |
| Traces from an earlier view are taken | 1 | a span is stored twice | 4 of 32 |
| An agent does not count what a full spool drops | 2 | captured spans are miscounted | 2 of 32 |
| A callee is not moved into its caller | 3 | child outside its parent | 4 of 4 |
| A trace is stamped with a time from before its publication | 4 | a complete trace came late | the test aimed at that moment |
| Queries do not catch up with the catalog | 4 | an export, look-up or search misses a trace | 3 of 8 |
| The greedy matcher replaces the real one | 5 | too few busy links are right | the test at 500 requests at once |

## Wrong guesses

- We expected random seeds to find most bugs. They found the two that break promises. Most others only made traces
  incomplete that need not be, and showed when we asked *why* each miss was a miss.
- The first planted bug was reported only as a cluster that never came back, since no judgement was made of such a run.
  Now one is.
- Some of the 10,000 seeds failed through the rig's operator, who waited for a node that they had removed (10335), or
  repeated a removal whose answer had been lost and took the refusal for a failure (12091).
- Seed 14591 never finished a drain. The rig's slow disk was holding one write for 24 minutes after a 30 s fault had
  ended. Its queue now drains with the fault.
- The seeds' disk budget was first so large that it seldom bit, which a test that asked for expiry showed. It is now a
  third of that.
- The checker first judged busy links on any number of them. Two 10-minute requests that arrive in 1.5 s average "800 at
  once", so it now needs 500 such links.

## Planted again, with seats

All twelve plants were run against the design with seats, and each is caught. Those that changed, or are new:

| Bug | Caught as | In |
| --- | --- | --- |
| Ingest acknowledges a pack whose write failed | spans in no trace | 9 of 32 seeds |
| A host's book takes repeats | a span is stored twice | 8 of 32 |
| A seal from an earlier epoch is taken | a span is stored twice | **0 of 32**; a test that slows blob writes while a node is lost |
| A seal from a lost seat is taken | a span is stored twice | **0 of 32**; a test that pauses followers mid-commit |
| Assemblers are not told the catalog's addresses | a complete trace lacks a stored side, or takes a host for unmonitored | the tests of absent agents |

The old fence on views was hit by 4 of 32 seeds. Its two successors were hit by none, so random seeds alone say little about them.

The tests of absent agents and of a write-off were also run, with the present judge, on the parent of "Give each node a seat, and repair only what
a lost one held". There three dead agents and a restart gave 247 breaches, late agents 5, and `reconstruct` 148 falsely complete traces. A lost pack of
1 span cost 107. Now packs of 7, 13, 1 and 8 spans cost just those.

Honesty about absent agents has a price, measured at `63fe541` as traces marked `peer_unproven`. With a quarter of the agents up to 30 s late, 0.6% of
prompt requests were complete in a cluster's first 36 s, against 100% before, and the marks ended after 60 s. With three dead agents 98.9% were complete
in a run of 60 s, but 70.9% in one of 120 s with a rolling restart at second 70: from then on most traces were marked.
