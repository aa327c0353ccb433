# A healthy release behind TLS is surely failing

- **Found by:** an independent tester (a model).
- **How it showed:** with TLS on every hop, a release added a field to an answer that is passed up, on a route with 23% of the requests. The overview said `failing`, sure, at 0.8.
- **Cause:** a callee's new sizes count as good evidence, since they usually come with failures that were seen. Here the only complaint was the entry's own new sizes, and its doubt was dropped on the way down.
- **Fix:** where the symptom and the last step both rest on sizes, the entry's doubt stays.
- **Tried:** nothing else. Naming nobody would also drop the lead for real errors behind TLS, which leave the same records.
- **Cost:** those real errors are hedged too.
- **Still open:** the healthy release is named, with a hedge.
- **Test:** `sizes_alone_make_no_sure_failure` in `crates/3-serve/api/tests/api/hedges.rs`, seen to fail first. `known_issue_a_new_field_behind_tls_accuses_nobody` shows the rest.
