# K224: messages past a parser's limit vanished

**Found by** an independent tester (a model).

**How it showed.** 1,000 Kafka records in Zstandard gave 5 sends. One `RPUSH` of 5,000 gave 2,047. Nothing was counted.

**Cause.** A batch had to show 4 packed bytes for each record. Each cap dropped in its own way.

**Fix.** A byte for each record is enough, and a push is followed up to 8,192 open sends, as in Kafka. What passes any of the four caps goes through `Calls::pass_over`.
That counts `unrecorded_messages` and declares a loss for the process, from when the first record was made.

**Tried.** A mark for unread traffic only lowers confidence, by what the matcher has learned of such marks. A loss of the whole host would let one bulk producer spoil its neighbours' traces.

**Tests.** `each_element_of_a_long_push_has_a_span_or_is_counted` and `each_record_of_a_packed_batch_has_a_span_or_is_counted`.

**Cost.** A process that sends or takes batches of over 500 records has incomplete traces around each.
