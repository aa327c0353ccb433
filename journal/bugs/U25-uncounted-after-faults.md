# U25, A12, N9, N8: some faults leave spans uncounted, or disks unfreed

**Found by** the project's own tests, benchmarks and reviews. These are still open, and no fix has been tried since 0.3.0. The causes are the likeliest ones.

## U25

**How it shows.** What an agent captured since its last sync is in no count after a power loss, and what it had not shipped after a revert of its machine. Answers about that time say that they are partial.

**Cause.** Nothing that outlasts the fault knows of those spans. The agent declares a gap, and its tally covers a mere kill.

**Scene.** `data/reverted_agent_leaves_spans_uncounted`. One run ended:

```
of 200 spans, 0 are stored and 0 counted as dropped
```

## A12

**How it shows.** A reverted machine's new batches are acknowledged and passed over while both holders of its fingerprints are down. They show as `unverified_repeats`.

**Cause.** Ingest cannot tell them from repeats, and does not refuse them (`ingest/src/recall.rs`). A second holder made it rarer.

**Scene.** `data/reverted_batches_pass_for_repeats`. One run ended:

```
6 of 30 acknowledged requests are not stored
```

## N9

**How it shows.** A checkpoint whose holders are all down keeps every later log object on the disks, with no end.

**Cause.** It is written off only once no copy is left, and the one before it is not kept (`pipeline/src/checkpoint_stage.rs`).

**Test.** There is none yet.

## N8

**How it shows.** Files of names can grow by 400 MB a day until a restart, and a failed read of one ends the node. 280,000 routes kept a leader's core busy for an hour.

**Cause.** Names are never freed, and a baseline's routes have no bound. Mapped files took the names out of memory.

**Test.** There is none yet.
