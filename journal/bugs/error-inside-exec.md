# An error inside a Redis transaction was no failure

**Found by** an independent tester (a model), with redis-py.

**How it showed.** `MULTI`, `INCR` of a text, `GET`, `EXEC` raised `ResponseError` in the client, and gave four good spans.

**Cause.** Only a reply's first byte decided its outcome. A queued command is answered `QUEUED`, and its error is an element of the array that answers `EXEC`.

**Fix.** Each element of that array is judged as a reply, and one that fails makes the `EXEC` fail. Errors deeper in it, or in another command's array, are values. The null that answers a transaction which `WATCH` stopped is still no failure.

**Test.** `a_command_that_fails_in_a_transaction_fails_its_exec` failed without the fix.

**Cost.** 8 bytes for each Redis connection.
