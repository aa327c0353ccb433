# K95: the map draws timeouts on the edge to another service

Still open.

- **Found by:** an independent tester (a model).
- **How it showed:** 790 timeouts of one database were on the edge to a healthy one with the same method.
- **Cause:** a call with no other side goes to the service that most often answers that caller and method.
- **What failed:** resolving it by address in `Sums::graph` put all 790 on the right edge. But each segment samples its own
  listeners, so edges then changed with merging, which two of the store's tests forbid. Using only addresses with a
  single listener failed them too. Roll-ups need an exact record of who answers at the addresses of unjoined calls.
- **Test:** `known_issue_the_map_draws_a_timeout_on_the_edge_to_its_address` in `crates/3-serve/api/tests/api/culprits.rs`.
