# K1221, K1225, K1222: with an object store, reads wait for one another

**Found by** an independent tester (a model). No fix has been tried yet. Causes are from reading, and none is confirmed by a fix.

## K1221

**How it shows.** With S3 that answers in 35 ms or more, a busy node thins only half of what comes in, so traces outstay their retention by ever more.

**Cause.** A node does one job at a time, and reads its inputs one by one, each in three rounds of requests (`query/src/upkeep.rs`, `store/src/pieces.rs`).

**Scene.** `s3/retention_falls_behind_in_s3`. One run ended:

```
with a retention of 48 s, traces stay for 103 s, and that grows by 0.52 s a second
```

## K1225

**How it shows.** With such a store, a comparison or an overview by label runs out of time on two minutes of a busy node's traces. It fails, or says that it is partial.

**Cause.** Four lanes read one segment at a time, for at most 4 s. Samples are sized by bytes and CPU time, and not by the time that reads take (`query/src/worker.rs`, `lane.rs`).

**Scene.** `s3/questions_run_out_of_time_in_s3`. One run ended:

```
with the store 35 ms away, 2 of 11 questions find stored traces out of reach
```

## K1222

**How it shows.** If S3 refuses one node, the traces that it wrote cannot be read on any node. Look-ups fail and searches are partial.

**Cause.** A segment's work goes to its writer while that is up, and an answer that says "unread" counts as a success (`query/src/dispatch.rs`).

**Scene.** `s3/one_node_without_store_hides_traces_from_all`. One run ended:

```
on the sound nodes, 28 of 120 look-ups fail, and a search finds 461 of 600 traces
```
