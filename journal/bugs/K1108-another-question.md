# K1108, K1109, K1110, K1111, K1112, K1113, K1114: another question is answered than was asked

**Found by** an independent tester (a model). No fix has been tried yet. Causes are from reading, and none is confirmed by a fix.

## K1108

**How it shows.** A service's or a route's page counts traffic from just outside its range, and a route's page ignores a label.

**Cause.** The period is widened to round steps, and the totals are of those (`api/src/v1/service.rs`, `route.rs`). The route's query takes no label.

**Scene.** `reads/service_page_counts_outside_its_range`. One run ended:

```
the range has 1020 good requests; the page has 1040, 20 failed
```

## K1109

**How it shows.** Tempo's API lengthens a step in silence beyond 999 steps, and cuts a past period's last point short.

**Cause.** `api/src/tempo/metrics.rs` bounds the steps without a word, and widens only the period's start.

**Scenes.** `reads/tempo_step_silently_longer`, `reads/tempo_last_point_is_cut`. One run of each ended:

```
998 of 998 points are not 6; their mean is 8.65
every minute had 60 requests, and the last point says 5
```

## K1110

**How it shows.** `trace:id` does not find the id that Grafana shows. `!` matches spans that lack the field, unlike Tempo's. A query of 8 KiB is refused, where the manual allows 16.

**Cause.** `traceql/src/field.rs` knows only reqpath's own id. Conditions have two truth values, and Tempo's have three. An address may have 8 KiB, and there is no POST.

**Scenes.** `reads/traceql_denies_exported_trace_id`, `reads/negation_matches_missing_fields`, `reads/long_query_refused`. One run of each ended:

```
{ trace:id = "5529f28b4654aa48cfb0713950a8f45f" } finds 0 of 1
{ !(span.http.response.status_code = 200) } finds 50 of 50 requests, where Tempo finds none
a query of 8090 bytes: reqpath: the path and query are over the limit of 8192 bytes
```

## K1111

**How it shows.** `search --id` says that a stored id was never seen if it stands in a log line such as `request ID: timeout` or `?request_id=ID&y=1`.

**Cause.** A field's value keeps what follows it, and once a field is named for a request, no other word is tried.

**Scene.** `reads/stored_id_is_denied_in_log_lines`. One run ended:

```
5 of 5 lines find nothing
```

## K1112

**How it shows.** An instance's row counts long polls as latency. A link to logs pads a B3 id of 16 digits with zeros, and `traces/ID` refuses such an id.

**Cause.** Instances' rows do not leave out waits, as services' rows do. `TraceId` keeps no length (`api/src/v1/logs.rs`).

**Scenes.** `reads/instance_row_counts_long_polls`, `reads/log_link_pads_a_short_b3_id`. One run of each ended:

```
99th percentile: 1.4 ms for the service, 979 ms for its only instance
the header gave 463ac35c9f6413ad, the link seeks 0000000000000000463ac35c9f6413ad, and traces/ID answers 400
```

## K1113

**How it shows.** The UI has further wrong answers and dead ends: a consumer's route has no entry point, a plot drops series past ten in silence, a service shows only two statuses, and a paused agent leaves the count of a roll-out.

| Page | What happens |
| --- | --- |
| A route | A queue's consumer has no entry point, and "its side was lost". "No user's request" differs between nodes, as it is read from that node's last overview |
| Agents | A paused agent leaves a roll-out's count after two minutes, so "3 of 4" becomes "3 of 3". A filter changes the count with no word |
| A comparison | A period that is only partly stored is "not seen" as a whole. A service is "gone" though only the chosen entry is |
| Query | A relative period's address gives other hits later. A plot shows the ten busiest series with no word of the rest. A hit opens on the root, and not on its span. The rows of `compare()` and of histograms have unreadable names. A misspelt label gets no warning, and some words do not complete |
| A service | Only the two commonest statuses are shown, so a 500 can be hidden |
| Search | A label that is carried over from the overview comes to mean "in that service" |
| Overview | "Last 6 hours" against "an hour before" gives an error page with no way back |
| Health | The banner does not name a stopped host, which counts as current for two minutes |
| A tree | Long names of attributes and routes clip their neighbours. A reason for doubt names no service |
| `link-logs` | It accepts a misspelt field |

The scenes show the first and the last of these.

**Cause.** Each has a cause of its own.

**Scenes.** `reads/consumers_route_has_no_entry_point`, `reads/link_to_logs_takes_a_misspelt_field`. One run of each ended:

```
0 entry points; 300 of 300 requests are unexplained
it exits with 0: Done.
```

## K1114

**How it shows.** In a new cluster's first seconds, answers say that linking is decades behind. Seven messages mislead.

- The manual gives five standard deviations for "clearly changed", but five events are added to that bar.
- `search --id` says "never seen" of a stored id in a log line (K1111).
- A worker whose process is gone "does not answer in time".
- `reqpath agents` prints `none` or a number under RULES, which the manual does not list.
- With `--dir cluster`, `init` prints "A node 1 that runs from cluster itself does so unasked".
- After a disk's stall that dropped nothing, `status` lists `spool_write_errors` as "never captured", and `ReqpathCaptureLoss` fires.
- A wrong service's name gets no "Did you mean", though a wrong route does.

**Cause.** The first is not traced: its figure is the Unix time, so a lag is counted from zero. The others are wording.

**Scenes.** `reads/new_cluster_is_decades_behind`, `reads/misspelt_service_gets_no_suggestion`. One run of each ended:

```
an answer says that linking is 1799619140 s behind
Nothing was seen of check, 2026-09-21 14:13:20 to 14:14:20 UTC.
```
