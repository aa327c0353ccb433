# A plain server's answer to a gRPC call had no outcome

**Found by** a model, while it tried [another fix](path-passes-for-a-grpc-method.md) with grpcio, nginx and Node.

**How it showed.** The answer was a 200 with a body and no content type. The client got `UNKNOWN`. The spans had no outcome, and one was a success.

**Cause.** A 200 waited for its trailers unless it had another content type than gRPC's. A missing one passed for one that could not be read.

**Fix.** It waits only if its content type is gRPC's or some field could not be read. Otherwise the call fails with code 2, and a code in later trailers still overrules that.

**Test.** `an_answer_with_no_content_type_fails_a_grpc_call_unless_a_code_follows` failed without the fix.

**Cost.** None.
