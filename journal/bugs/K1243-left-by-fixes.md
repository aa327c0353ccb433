# K1243, K1233, K1239, K1244, K1071, K1247, K1248, K1249, K1250, K1263, K1264, K1245, K1246: what the fixes of 0.3.1 have left

**Found by** independent testers (models), or in making those fixes. No fix has been tried yet for these cases.

## K1243

**How it shows.** An hour after its agent has died, a host that serves no calls, or only through a virtual IP, is forgotten. Traces without its part are then complete.

**Cause.** Its requests look like those of a machine that took its address. See [N10](N10-dead-agent-is-forgotten.md).

**Scene.** `traces/host_behind_a_virtual_ip_is_forgotten`, for the virtual IP. One run ended:

```
after 65 minutes, 118 of 118 traces that lack orders are complete and sure, with no note
```

## K1233

**How it shows.** A connection that is older than the agent and has no reader can be read backwards, where its sockets cannot be asked: in a capture file, or on a container's loopback address other than 127.0.0.1 and ::1.

**Cause.** The higher port is then taken for the client's. See [K1082](K1082-old-pools-read-backwards.md).

**Scene.** `agent/old_pool_to_another_loopback_address`. One run ended:

```
484 of 484 spans are read backwards
```

## K1239

**How it shows.** If a tenant's schema and its table have the same name, that word stays in the call's name.

**Cause.** A table's name may be a plain word, and nothing remembers that the same word was hidden as its schema.

**Scene.** `access/schema_named_as_its_table_leaks`. One run ended:

```
the call is `SELECT walrus`, with the statement `SELECT id FROM {0a56da}.{0a56da}`
```

## K1244

**How it shows.** A host can capture for a while though its rules say off: until a large set with that switch has come, or after a restart while Kubernetes' API server is down, if that is its zone's first set.

**Cause.** See [K1066](K1066-off-comes-undone.md).

**Scene.** `access/zones_first_rules_are_missed`, for the zone's first set. One run ended:

```
470 spans were stored from a machine whose zone has `capture = false`
```

## K1071

**How it shows.** A withdrawn token works again if copies of all data folders are put back, and every machine is new or has rebooted.

**Cause.** No node then holds a byte that differs from an ordinary restart. See [K1071](K1071-withdrawn-token-came-back.md).

**Scene.** `access/withdrawn_token_works_after_a_reboot`. One run ended:

```
the withdrawn operator's token gets 200
```

## K1247

**How it shows.** In one storm with a witness, a request of 6 s that ended just before a site's loss was sealed 20 s late, and answers lacked it meanwhile with no mark. It may be new in 0.3.1.

**Cause.** Not traced. It showed in two runs of two, and not in one of 0.3.0.

**Test.** There is none yet.

## K1248

**How it shows.** If a worker's calls to the other zone begin to fail while that whole zone is benched, its traces wait until the bench ends. That is from reading.

**Cause.** Nobody then complains of the cut. See [K1001](K1001-blobs-in-one-site.md).

**Test.** There is none yet.

## K1249

**How it shows.** On a shared HTTP/2 connection, a span has no place and its tree no mark if its SDK ignored the header, or if it has none and ends over 0.5 s late. A span with no header, port or `host.name`, from a replica with no agent, can show under another request of its route.

**Cause.** Nothing else tells which request is its own. See [K1101](K1101-wrong-links-confirmed-by-sdk.md).

**Scene.** `reads/sdk_span_on_a_shared_connection_has_no_place`, for the span that ends late. One run ended:

```
10 of 10 trees lack their SDK's span, with no mark
```

## K1250

**How it shows.** Of one SDK's trace, what lies beyond 16 MiB cannot be read, and the answer says so. Spans that 0.3.0 merged expire only with the newest of their parcel.

**Cause.** A look-up has no pages, and those parcels have no dates. See [K1010](K1010-shortened-retention-keeps-sdk-spans.md).

**Scene.** `reads/large_sdk_trace_is_cut`, for the 16 MiB. One run ended:

```
167 of 200 spans are given, with the status PARTIAL
```

## K1263

**How it shows.** An earlier outage whose traces come late gets no incident of its own, if its service has a critical one by then. Readers' questions can also hold up the watch, as they share its slots for tasks.

**Cause.** See [K1031](K1031-slow-looks-miss-an-outage.md).

**Test.** There is none yet.

## K1264

**How it shows.** After a node's crash, its hosts' long requests can show as lag, which withholds the all-clear.

**Cause.** Not traced. An orderly move no longer does so (K1033).

**Test.** There is none yet.

## K1245

**How it shows.** One-way traffic in a protocol with no reader leaves no mark, nor does an old MQTT connection whose only topics are shorter than three bytes.

**Cause.** See [K1087](K1087-old-mqtt-connections.md).

**Scene.** `agent/one_way_sends_leave_no_mark`, for MQTT. One run ended:

```
200 of 200 requests lack their call; 179 of those are complete and rated 0.9 or more
```

## K1246

**How it shows.** The overview can name a sound service, though nobody is paged: for a route's first burst of long requests, or for a callee's steady errors once its caller's agent has died.

**Cause.** See [K1039](K1039-long-requests-page-as-a-hang.md) and [K1048](K1048-dead-agent-pages.md).

**Scene.** `verdicts/dead_agent_puts_a_sound_callee_in_the_overview`, for the dead agent. One run ended:

```
10 of 10 overviews name hints
```
