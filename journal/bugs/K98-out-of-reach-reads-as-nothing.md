# K98: data out of reach reads as nothing found

- **Found by:** an independent tester (a model).
- **How it showed:** With the store down, eight routes answered 404 or an empty list.
- **Cause:** `partial` was a field that each route could ignore.
- **Fix:** Routes reach the store only through `Reads`, whose answers open as `whole()`, which fails with 503, or
  `noting()`, which keeps the reason for `Coverage`. The overview so also declares a short baseline or distant sample,
  which it had dropped.
- **Test:** `no_route_is_short_and_silent` in `crates/3-serve/api/tests/api/out_of_reach.rs`, which takes the routes
  from the router.
- **Cost:** While any segment's names are out of reach, the lists of names answer 503, and so do Jaeger's v3 searches
  that reach such a segment.
- **Later:** a reviewer (a model) found that the test excused any status that had `Reqpath-Partial`. With seats out of reach, Jaeger's v3 search said 404 "No traces found"
  under that header. It now answers 200 with no spans, since a late agent must cause no 503. The test takes only 200 as a declared part, and also asks four searches
  for what is unsealed. It was seen to fail first.
