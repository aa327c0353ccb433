# All-clear while a third of checkouts fail, with TLS on every hop

- **Found by:** an independent tester (a model), on real services.
- **How it showed:** `calm` in 7 of 7 looks while Flask answered 30% of charges with 500. Also `calm` for 10 s or more while one of two Express processes was frozen with about 95 requests.
- **Cause:** sizes were compared only at the entry, where the error differed by 2 bytes. And the longest request that ended was bounded only by its step's spread, which a slow start made several seconds.
- **Fix:** `hidden_errors.rs` looks at each edge that is reached through no readable answer. A new size counts if its caller's answers get one too, or if calls are left out. The tail's classes now bound the longest request as well.
  Replays of two real runs are `calm` until the fault, and `unknown` from 10 and 20 s after it.
- **Tried:** the first rule raised a false alarm in 3 of 4 healthy starts of that stack. A database's first answers are those of opening connections, and their end passed for calls that were left out.
  So those must be another edge's, and the history must be 30 s long. A cache that fills has a new size and saves calls too, so that sign needs a callee with calls of its own.
- **Cost:** a release that changes an answer's size through two hops withholds the all-clear for about 10 minutes.
- **Left:** nobody is named, in either incident. Errors of a usual size go unseen: `known_issue_hidden_errors_of_a_usual_size_get_no_all_clear`.
- **Test:** `new_sizes_that_are_passed_up_through_tls_get_no_all_clear` and `a_slow_start_does_not_excuse_requests_that_are_open_for_far_longer` in `crates/3-serve/api/tests/api/all_clear.rs`, each seen to fail first.
