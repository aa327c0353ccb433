# K31: a proxy's error page made the OTLP export give spans up

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** A collector restarted for 5 s behind nginx, and about 6,000 of 29,206 spans never arrived: `--state` had moved past them. `http://` to a TLS port lost all 4,500.

**Cause.** Every answer that was not on a short list counted as the collector's verdict on the batch. Over gRPC it was worse, since tonic reads an HTML body as a frame and makes up `Internal`, with no source to tell it from a real one.

**Fix.** The default is turned round. A batch is given up only on an answer that a collector must have made: by the OTLP specification a `Status` in `application/x-protobuf`, and in gRPC a `grpc-status` in the head or the trailers. A layer under tonic buffers the answer and checks that. One function, `Failure::of_http`, judges all other answers for both transports: 408, 429 and 5xx are tried again, the rest stop the run with nothing passed.

**Considered.** Giving a batch up once another batch of the run had been accepted, as the report offered. A proxy can begin to answer 400 in mid-run, so that still loses spans. Accepting a JSON `Status` too: API gateways answer in JSON with a `message`, so it proves nothing.

**Cost.** A collector that refuses one bad batch in plain text now stops the export until someone looks, and a proxy's 413 needs a lower `--batch-spans`. Both used to lose the batch and go on. The mock collector in `otlp/checks` had no `Content-Type` on its refusals, against the specification, and now has.

**Test.** `only_the_collectors_own_refusal_gives_spans_up`.
