# SDKs' spans are kept apart, and joined when a trace is read

An SDK's spans could have gone through the pipeline as records. Then they would need room for any attribute in every format, and one that came after its trace was final would need a second way in.
So there is only that second way. What a node receives in 200 ms is one blob, a parcel, which the catalog lists before any sender is answered. Parcels are sorted by trace id and merged in the background.

The price is that these spans are not searched or exported, and their parents are no evidence for the matcher. A look-up by id alone reads a page of every parcel, which is why they are held to 64 GiB.

## Joining

Ids were stored only as keyed hashes, which find a request but cannot be shown or exported. Those of W3C and B3 are random, so a span now keeps them as they are. That makes every span 24 bytes larger in memory.
A span without them is stored as before. Four pairs of runs of `measure_path` gave 4,570 to 4,930 ns a span before and 4,530 to 4,720 ns after, so any cost is below that noise. Linking and memory were not measured.

A request that fails before it sends any header has its id only in the SDK. It is found by its caller's port, its status and its times, and is left unplaced unless one request stands out.

## Tried

`.ci/checks/sdks` has Flask export over gRPC and Node over HTTP with JSON, through TLS, beside live agents. All 20 ids from the error log open one tree, ten of them with no header.
Forty batches that a node had answered were read after it was killed. The receiver had then not been measured under load, and was not in the simulated fault tests.

conda-forge has no Grafana, on two tries, so Tempo's routes are tested only with the requests in its source.

## Fuzzing

Eight minutes each on one core, with overflow checks and no sanitizer: 867,000 queries and 24 million requests. Neither run found a fault.

The receiver's target only decoded, so it was first made to read back and place what it takes. A seed that was written for that did find one, which the run missed though it had a seed nested 40 deep.
A value nested 49 or 50 deep passed when its span was decoded alone, and was acknowledged. Inside its three outer messages it passed protobuf's limit, and its trace could never be read. Reading now goes level by level too.

## Parents as evidence for the matcher: not built

The header already gives most of it: a request and its calls share a trace id, which the agent notices. An SDK's parents would add three cases.
Those are the first call of a request that came with no header, several requests of one trace in one process, and calls with no header.

The evidence comes too late. An SDK exports a span after its end, every 5 s by default, and a trace is final after about 1 s. Only the last option was built.

| Option | Against it |
| --- | --- |
| Linking waits for the SDK | Every trace through such a service is final 5 s later, and 30 s later while an exporter retries |
| Link a final trace again | A final trace never changes, and exports rely on that |
| Use the parents as labelled history, to rate later links | It costs no time, and is the one to build. See below |
| **Hold each link against the parents when the trace is read** | The reader learns of a wrong link, but searches, roll-ups and ratings do not |

Labelled history needs three things:

1. A record of a call's header and its request's header or port and times, made from each trace's spans once all its ancestors have come. Exporters split a trace between batches.
2. A way into the host's part of the ingest log, since linking must replay from that log alone. Resources name hosts and pods otherwise than agents do, so the agent should receive OTLP itself and add the record to its batches.
3. Some 30 s of each instance's links kept by header, to score them and feed the track record of their class.
