# K1204, K1205, K1206, K1209, K1210, K1211: exports and Jaeger's API leave things out

**Found by** an independent tester (a model). No fix has been tried yet. Causes are from reading, and none is confirmed by a fix.

## K1204

**How it shows.** If a message's body comes twice, an OTLP export can link its consumer's work to the earlier request.

**Cause.** A `process` links to any remembered send of its key, though that already has this consumer (`otlp/src/links.rs`).

**Scene.** `connectors/otlp_links_the_wrong_message`. One run ended:

```
60 of 120 links name another request's message
```

## K1205

**How it shows.** After an agent's quick restart, one `export --follow` in five does not tell of the gap.

**Cause.** Each look begins where the last ended, but a gap is reported up to a second after it (`cli/src/export.rs`).

**Scene.** `connectors/follower_is_not_told_of_a_gap`. One run ended:

```
2 of 20 followers have said nothing of the gap
```

## K1206

**How it shows.** Jaeger's search by `service.instance.id` finds nothing for most instances, if many hosts have one of that name.

**Cause.** The limit is applied to all hosts' instances of that name, and the host only afterwards (`api/src/jaeger/mod.rs`).

**Scene.** `connectors/jaeger_finds_no_trace_of_an_instance`. One run ended:

```
the search finds no trace for 84 of 100 instances, which all have some
```

## K1209

**How it shows.** `export --sample` and `--failed` keep a failed request, and drop the callee that it timed out on.

**Cause.** Each trace is drawn by its own id and its own failure (`cli/src/export.rs`).

**Scene.** `connectors/sample_drops_timed_out_callees`. One run ended:

```
88 of 97 failed requests are exported without their slow callee
```

## K1210

**How it shows.** Jaeger's `/api/traces?traceID=` gives no trace for a stored W3C id.

**Cause.** It looks up only reqpath's own ids (`api/src/jaeger/legacy.rs`).

**Scene.** `connectors/jaeger_denies_a_trace_id_in_its_list`. One run ended:

```
40 of 40 stored ids get 200 with no trace, and 0 their trace
```

## K1211

**How it shows.** With some shares, such as `--sample 0.09090909090909091`, `export --state` refuses to resume its own run.

**Cause.** Shares are compared exactly after a round trip through JSON (`cli/src/export/otlp.rs`).

**Scene.** `connectors/state_refuses_its_own_sample`. One run ended:

```
2 of 59 second runs are refused: 1/11 1/53
```
