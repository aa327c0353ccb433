# A flush or idle timer costs a quiet service its confidence

- **Found by:** an independent tester (a model). By a reading of the code, it came with `d8e9b78`.
- **How it showed:** a Node.js service with 0.3 to 2 requests a second pinged after 2 idle seconds, or flushed its log 1 s after the first line. With the ping, 14 of 57 exact traces were sure, against 52 of 53 in `3f57805`, and the instance was flagged for most of the run. Its requests' links were right.
- **Cause:** `late_calls/suspects.rs` takes any repeated lag after a response for a late call, and every request of that method is doubted.
- **Fix:** none, and none was tried. Undoing the change would make traces sure that lack a real late call, which is worse. A ping comes only when no request has followed, which could tell it apart.
- **Test:** `known_issue_a_ping_after_idle_seconds_costs_requests_no_confidence` in `crates/2-trace/link/tests/link/late.rs`, expected to fail.
