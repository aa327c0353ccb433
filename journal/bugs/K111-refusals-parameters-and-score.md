# K111: uncounted refusals, unknown parameters, and altered spans that `score` passes

- **Found by:** an independent tester (a model).
- **How it showed:** 431 and 414 for very large heads were not counted, and a head that never ended got no 408. Six routes took
  unknown parameters, `export` ignored `order`, the gate's refusals and 405 were not JSON, and Jaeger's `maxDuration=0s` matched nothing.
  `score` passed a changed method, service, host, status or `error`, and a confidence of 7.
- **Cause:** hyper answers those heads before the gate. A route with no parameters did not look at them. The scorer read only a span's id, parent and times.
- **Fix:** the server counts what hyper refuses, and answers 408 if part of a head had come. Every route checks its parameters.
  Errors under `/api/v1/` are JSON. The scorer compares every name and outcome that an answer repeats, and checks confidences.
- **Cost:** a client that adds a parameter of its own to such a route now gets 400.
- **Test:** `heads_that_never_reach_the_gate_are_answered_and_counted` in `crates/cluster/access/src/server.rs`,
  `every_described_route_answers_as_described` in `crates/3-serve/api/tests/api/description.rs`, and
  `each_broken_promise_is_named` in `crates/rigs/score/tests/scoring.rs`.
