# N27, N28, N34, N30, N32, N35, A75, A77, A78, A79, C14, WB24: hedges, partial answers and costs

**Found by** the project's own tests, benchmarks and reviews. These are still open, and no fix has been tried since 0.3.0. The causes are the likeliest ones.

## N27

**How it shows.** Many right verdicts are hedged: 11 of the shop's 42, where 0.2.0 had 3.

**Cause.** A proof that wins some back is defeated by one steady error.

**Test.** `examples/shop/run.py headlines`.

## N28

**How it shows.** A fifth of the first 60 calls to a server whose protocol is not read are unproven, so verdicts behind it are hedged.

**Cause.** Stated lengths are not learned, so a push cannot be ruled out early.

**Scene.** `agent/first_calls_in_an_unread_protocol_are_unproven`. One run ended:

```
5 of 60 plain calls are unproven
```

## N34

**How it shows.** Beyond five million spans, as in any period at the peak, a filter loses requests' timed-out callees. The answer says so.

**Cause.** The search for linked traces has a limit of spans.

**Test.** There is none yet.

## N30

**How it shows.** Reading strains costs an agent 0.2% of a core with 5 instances and 1% with 200, where the aim is 0.2%.

**Cause.** Instances are checked for life more often than is needed. A span also takes 2 bytes more of disk than in 0.2.0.

**Test.** There is none yet.

## N32

**How it shows.** A service that fails before it calls is hedged if all those calls have stopped, or if any of its calls has failed in the last minutes. An incident that began with a hedge can keep it, and keeps its service.

**Cause.** The evidence would fit a callee that holds those calls back. Two more hedges of that kind have rows with no id.

**Test.** `it_is_not_if_anything_may_have_held_those_calls_back`.

## N35

**How it shows.** Over 15 minutes of the peak, a TraceQL search that no index serves can run out of time. A metric that timings do not serve, such as one by a label, samples there, and takes three times ClickHouse's CPU.

**Cause.** Those questions read every span of their period.

**Test.** `measure_peak`, `measure_store`.

## A75, A77, A78, A79, C14, WB24

**How it shows.** A plain word can stay in a route, a catch-up, probes and some overviews cost more than their aims, a trace in an overload is marked only after its 10 s, and a client that wants no answer can seem to fail.

**Cause.** Each has its row and its test among the known issues.

**Test.** Those of their rows in the known issues.
