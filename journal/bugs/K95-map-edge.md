# K95: the map draws timeouts on the edge to another service

- **Found by:** an independent tester (a model).
- **How it showed:** 790 timeouts of one database were on the edge to a healthy one with the same method.
- **Cause:** a call with no other side went to the service that most often answers that caller and method.
- **Fix:** a roll-up keeps its calls by site, and its reader makes the edges. The map asks the directory that the overview uses,
  which knows who answered at each address in the period, before it and in the distant samples. Jaeger's dependencies ask that of their period.
- **Tried:** resolving addresses within the roll-up. Each segment samples its own listeners, so edges then changed with merging,
  and a callee that was down throughout the period was unknown.
- **Cost:** none measured. A call to an address at which nobody was seen still goes by its method.
- **Test:** `the_map_draws_a_timeout_on_the_edge_to_its_address` in `crates/3-serve/api/tests/api/culprits.rs`.
