# K1063: MAC addresses stay in topics, and use up the names

**Found by** an independent tester (a model), with 2,500 devices on Mosquitto. The same tester found that Thrift's `getUserByID` and `getS3Url` were both `call {id}` (part of K1089).

**How it showed.** `sensors/ADDRESS/status` gave 1,025 names, 26 of them with the whole address. The next ordinary topic was then a bare `send`.

**Cause.** Each part of a name was judged alone, and `a2` or `da` passes for an abbreviation. The methods met the test for random tokens, which counts capitals and digits.

**Fix.** Three or more short hex numbers in a row are one `{id}`, or five if at most one has a digit. In code, a part that is at least half known words is no token. An operation is never a person's handle.

**Cost.** A topic such as `a1.b2.c3` is now `{id}`.

**Test.** Their cases in `values_are_hidden_unlisted_words_are_hashed_and_the_rest_stays`.
