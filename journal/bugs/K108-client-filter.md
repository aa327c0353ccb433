# K108: `client=` misses calls that 0.1.0 stored

- **Found by:** an independent tester (a model).
- **How it showed:** after an upgrade, a search and an export by `client` found 0 of 73 traces whose root is a call from that address.
- **Cause:** that release gave a client only to requests. Merges copy rows and indexes as they are.
- **Fix:** a filter by client also passes the rows that have none, in the index and in the sieves, and reads their clients from their bodies.
- **Tried:** filling them in when segments merge would leave out those that never merge again.
- **Cost:** such a search reads the old calls' bodies, and one more small page of each segment that it opens.
- **Test:** `calls_whose_rows_have_no_client_are_found_by_it` in `crates/3-serve/store/src/tests/fixtures.rs`.
