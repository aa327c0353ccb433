# All-clear while users get answers that are no errors

- **Found by:** independent testers (models).
- **How it showed:** `calm`, surely, while users retried after a 401; while a route's failures were answered with a redirect; while one route's traffic
  went to another; and while an nginx behind TLS answered a route, or all routes, with its own 503 or 403.
- **Cause:** the guard asked only whether as many requests as before had no trouble. Roll-ups had one kind for 401 and 404, and none for a redirect. Any method that
  gained traffic passed for the new name of one that lost it. An entry in TLS is one method, and the routes behind it were not asked.
- **Fix:** roll-ups count the sorts of answer that go to users, at the first service that can be read, and the guard compares that mix. It also holds that service's routes to their
  rate and time, and tries hidden sizes from every onset. A new name needs [evidence of the same work](harmless-changes-withhold-the-all-clear.md). A rise of a page that is named for trouble is unusual.
- **Tried:** holding the routes behind TLS to their failures too withheld the all-clear where the entry retries them, so those are left to the traces. The test for a new name first took a move from
  HTTP to HTTPS for a loss, in a tester's recording, so that is excepted. Nobody is accused on these signs: a crawler that is sent to the login leaves the same records.
- **Cost:** one more look-up for each request, and one small cell for each route in a roll-up. A burst of 401s or redirects from a bot gives `unknown`.
- **Left:** a part of a route's traffic that moves to a page with an ordinary name; 404s on top of the usual answers; a failure that is answered with 200.
- **Test:** `answers_of_another_sort_get_no_all_clear`, `traffic_that_moves_to_an_unlike_route_gets_no_all_clear` and
  `an_entry_that_cannot_be_read_gets_no_all_clear_when_it_answers_a_route_itself` in `crates/3-serve/api/tests/api/all_clear.rs`;
  `users_who_retry_after_a_rejection_get_no_all_clear_and_a_scanner_does` in `culprits.rs`.
