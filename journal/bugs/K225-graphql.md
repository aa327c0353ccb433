# K222, K225 and K227: GraphQL's names and outcomes

**Found by** an independent tester (a model).

**How it showed.** The search `subscription Kowalski refund` became `POST /search/query Kowalski`. A failed operation was a success if it came by `GET`, began with
a comment or named a stored document. A document with two operations was named for the first, whichever ran.

**Cause.** A document was recognised by its first word. Only few requests had their response read, and the HTTP status stood whenever the body was not read.

**Fix.** A document must go on by the grammar, to a selection, a variable or a directive's argument. The query string is read like the body. Any body that is sent to a
path with `graphql` counts. `operationName` outranks the document. A response is a success only once its JSON has ended with no hole in it. For that the framer now
tells a parser when a unit's bytes are missing.

**The same mistake elsewhere.** A compressed response was always a success. Gzip is now unpacked, up to 16 MiB, and other codings give no outcome. Calls beyond 1,024 on a
connection had no reader; that cap is gone, since readers count towards the connections' memory.

**Tests.** `graphql_fails_however_it_is_asked`, `graphql_is_named_for_the_operation_that_runs`, `a_search_that_begins_like_graphql_gives_no_name` and
`a_graphql_response_is_a_success_only_once_it_has_been_read`.

**Cost.** An open gzipped response holds about 110 KB. The CPU time of unpacking was not measured. Responses in Brotli or Zstandard, and those of which probes copy only a part, lose their `ok`.
