# The batch format

**Problem.** A span crosses the network three to four times as raw data (agent to node, two copies, the owner's read) and
is written to three disks. Ingest has 1.5 µs of CPU a span for all of that, and decodes each batch once to check it.

**Options.** `examples/batch_cost.rs` in `crates/records` (commit db4e000) holds all four, and checks that each round-trips.
Batches of 100 ms, best of five passes, on a machine with a load above its 32 cores:

| Format | `marrowgate`, 117 spans a batch | A real Go service, 1,048 a batch |
| --- | --- | --- |
| postcard of the spans | 135.8 bytes, 110 + 229 ns | 108.3 bytes, 104 + 204 ns |
| postcard, then zstd 1 | 27.7 bytes, 441 + 421 ns | 26.1 bytes, 287 + 491 ns |
| **rows with inline dictionaries** | **23.9 bytes, 68 + 37 ns** | **22.7 bytes, 56 + 26 ns** |
| the same, then zstd 1 | 21.6 bytes, 262 + 163 ns | 20.9 bytes, 118 + 60 ns |

Times are to encode and to decode a span. Real Node and Java captures gave 23.6 and 22.7 bytes. The zstd rows make a new
context for each batch, so a tuned version would be somewhat quicker.

**Choice.** Rows with dictionaries. Postcard with zstd is nearly as small and is two library calls, but each batch is
decoded twice (at ingest and by its owner), and 0.85 µs is over half of ingest's budget. Compressing the rows saves a
tenth of the bytes for about four times the decoding time, and brings a decompression bomb to guard against.

What is left is close to noise: the sequence number (4 bytes), the client's port (2), two times in nanoseconds (about 7),
and the id. All these inputs number their spans in order, which costs about 2 bytes, since only the bytes that vary within
a batch are written. Random ids cost 8.

**Why not serde for the shipment's envelope.** Deserializing a name interns it for the life of the process, and a list's
length is the sender's word. A small reader with a limit on every count is easier to show bounded.

**A mistake.** The limit on the table of names first applied to every decode. But the table differs between nodes, so a
host's owner could have refused a batch that ingest had acknowledged. `decode_stored` has no such limit.
