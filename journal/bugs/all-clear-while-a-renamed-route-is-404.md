# All-clear while a renamed route answers only 404

- **Found by:** an independent tester (a model).
- **How it showed:** users moved to a new path, got only 404 there, and the overview was `calm`.
- **Cause:** the old route's loss counted as made up if the service had as many spans as before, 404s and unrelated growth
  included. The new method was judged only from 50 requests, and only if the service's total showed the move.
- **Fix:** only answers that went well, in methods that clearly grew, make up for a lost route. A method that gives little but
  rejections is unusual if another of its service lost as many answers, also against the distant samples.
- **Cost:** a scanner that comes as traffic falls gives `unknown`.
- **Test:** `a_renamed_route_that_answers_only_404_gets_no_all_clear_and_a_scanner_does` in `crates/3-serve/api/tests/api/all_clear.rs`.
