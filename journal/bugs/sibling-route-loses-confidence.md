# A route is rated unsure beside one that makes unreadable calls

- **Found by:** an independent tester (a model). By a reading of the code, it came with `4548665`.
- **How it showed:** a page asked for two routes at once, and only one called over HTTP/2 in TLS. 7 of the other's 255 whole traces were sure, against 266 of 277 in `3f57805`.
- **Cause:** `note_mark` in `blind.rs` credits every method that is open at a mark, and none explains the mark away for another.
- **Fix:** none, and none was tried. Undoing the change would make traces sure that lack their unreadable call, which is worse.
- **Test:** `known_issue_a_method_that_is_asked_for_beside_one_with_unreadable_calls_stays_sure` in `crates/2-trace/link/tests/link/blind.rs`, expected to fail.
