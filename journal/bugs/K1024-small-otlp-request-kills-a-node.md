# K1024: two OTLP requests of 16 kB killed a node

**Found by** an independent tester (a model).

**How it showed.** Gzip of 16 MiB of empty `resource_spans`, or of 4 MiB of empty spans in JSON, killed each of three idle nodes of 512 MiB in turn.

**Cause.** Every part of a request was listed or decoded before any was judged, at 16 to 90 times its size. The limits on decoding, and the 128 MiB that could wait for a commit, ignored the node's limit.

**Fix.** [K1011](K1011-odd-json-value-loses-its-batch.md) did away with the lists. What still grows is reserved in the [node's budget](../memory-budget.md) until the commit has ended: the unpacked body, each trace's copy of its resource, and each long span while it is checked.
A span's decoded size is counted from its encoded fields first. Reading had the same mistake, since an empty event grows from 2 bytes to over 50, so a look-up reserves that size too.
A resource's attributes were also searched once for each span, which could take minutes for one request. They are now searched once.

**Cost.** A node of 256 MiB lends one request 48 MiB. That holds 16 MiB of usual spans, but not a batch whose traces each repeat a large resource. Such a batch gets 413.
On a node of 512 MiB, a tree shows about 20,000 usual spans from SDKs, and says so if there are more.

**Tests.** `the_smallest_node_takes_the_largest_usual_body_and_refuses_what_would_not_fit`, `empty_parts_count_with_their_decoded_size_wherever_they_are`.
