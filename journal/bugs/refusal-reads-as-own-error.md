# One refused connect a second has the reason `own_error`

- **Found by:** an independent tester (a model), on real services.
- **How it showed:** with a monitored callee killed, 12 of 251 traces named the dead process for an error of its own.
- **Cause:** its host records one refusal a second. That span joins the caller's connect, and the walk took it for a request that had failed.
- **Fix:** the walk ends at a refused connect, whatever lies below it. Such a record that stands alone has the reason `refused` too.
- **Tried:** nothing else.
- **Cost:** none.
- **Test:** `a_refusal_that_the_dead_host_recorded_too_is_still_a_refusal` in `crates/3-serve/api/tests/api/culprits.rs`, seen to fail first.
