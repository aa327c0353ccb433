# K1104, K1105, K1106, K1107: a part of an answer passes for the whole

**Found by** an independent tester (a model). No fix has been tried yet. Causes are from reading, and none is confirmed by a fix.

## K1104

**How it shows.** `route` says that a route is unused, or was last seen days ago, while its callers are seen calling it, if its own agent is silent.

**Cause.** `api/src/v1/route.rs` learns addresses from the asked period alone, and prefers the server's figures however old.

**Scene.** `reads/route_in_use_looks_unused`. One run ended:

```
the day's map has 722 calls, and `route` lists 0 callers; `Last seen` is 48 h before the last call
```

## K1105

**How it shows.** A trace that is out of reach gets 404 by its W3C id, if its caller's SDK has sent a span of it.

**Cause.** `api/src/v1/ids.rs` returns before it checks for unread segments.

**Scene.** `reads/trace_id_is_denied_while_its_trace_is_out_of_reach`. One run ended:

```
2 stored traces are denied, while 2 are out of reach
```

## K1106

**How it shows.** A tree lacks its linked traces with no mark: in Tempo's first route when they cannot be read, and after the nodes' clocks were set back.

**Cause.** `bare` in `api/src/tempo/trace.rs` drops the mark. Links are sought only within 3 s of their call (`store/src/query/mod.rs`).

**Scenes.** `reads/tempo_trace_drops_its_parts_unmarked`, `reads/clock_step_drops_linked_traces_unmarked`. One run of each ended:

```
20 of 30 answers lack the callee with no mark
58 of 300 trees lack their stored callee with no mark
```

## K1107

**How it shows.** A TraceQL metric calls steps settled that still lack the finished calls of open requests.

**Cause.** A metric goes by each span's start, but allows no time for open requests (`api/src/v1/query/metric.rs`).

**Scene.** `reads/settled_metric_lacks_calls_of_open_requests`. One run ended:

```
a period that was settled and whole had 0 errors, and later 120
```
