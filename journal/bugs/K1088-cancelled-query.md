# K1088: a cancelled query is SQL Server's error

**Found by** an independent tester (a model), with pymssql and a mock that follows a published trace of the real server.

**How it showed.** A program read one row and cancelled the rest. Every request succeeded, and all its queries were `error` at both ends.

**Cause.** A cancellation counted only if the reply's own last `DONE` said so. The server may end the reply with the error bit, and acknowledge in a message of its own.

**Fix.** After a client's `ATTENTION`, an error bit with no error's token is the cancellation. A real error still fails the query. It costs nothing.

**Test.** `a_reply_of_tds_that_is_broken_off_by_a_cancellation_is_no_error`.
