# A gRPC stream that reached its deadline was a success

**Found by** an independent tester (a model), with grpcio.

**How it showed.** A stream delivered two messages and ran into its deadline of 150 ms. The client got `DEADLINE_EXCEEDED`, and both spans were successes.

**Cause.** A client sends the same `RST_STREAM` at its deadline as when it has heard enough, and leaving a stream that has delivered is no failure.

**Fix.** The agent reads `grpc-timeout`. A stream that is left after 95% of it, less 1 ms, fails at both ends, as it does when the server is first to send code 4. The 5% allows for clients that round the header up.
The status stays 0, as for any call that its caller gives up.

**Test.** `a_stream_that_is_cancelled_at_its_deadline_fails` failed without the fix.

**Cost.** 8 bytes for each open call. An ordinary cancel in the last 5% of the time fails too, and so does a watch that is meant to run until its deadline.
On a connection that is older than the agent the header's name may be unreadable, and the stream is then a success as before.
