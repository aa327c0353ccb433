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
Forty batches that a node had answered were read after it was killed. The receiver has not been measured under load, and is not in the simulated fault tests.

The parser and the receiver have fuzz targets, but only their seeded mutation tests have been run. conda-forge has no Grafana, so Tempo's routes are tested only with the requests in its source.
