# Jaeger's dependencies are short and silent while a seat is out of reach

- **Found by:** the test of every route, once it covered seats as well as blobs.
- **How it showed:** with 30 s of spans unsealed, `/api/dependencies` counted 700 of 1,000 calls and gave no warning.
- **Cause:** the route refused unread blobs, but did not ask how far linking or retention had come.
- **Fix:** it has the header `Reqpath-Partial`, as Jaeger's searches do.
- **Cost:** none.
- **Test:** `no_route_is_short_and_silent` in `crates/3-serve/api/tests/api/out_of_reach.rs`. It calls each route with a status that lacks a host, is behind, fails or hangs.
