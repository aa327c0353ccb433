# K1012: of two spans with one id, one was never shown

**Found by** an independent tester (a model).

**How it showed.** B3 gives a call's client and server spans one id. The server's was missing from 20 of 20 traces, with its exception.

**Cause.** The doubles that retries bring were known by their id alone.

**Fix.** A double also has the same kind, start and service. A child of a shared id belongs to the side in its own process, and a header may name the server span itself. Tempo's routes give the server's side a new id below the client's, since Grafana knows a span by its id.

**Cost.** None.

**Tests.** `both_sides_of_a_call_are_shown_though_they_share_an_id`.
