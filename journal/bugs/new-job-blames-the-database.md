# A new job's heavy queries name a healthy database

- **Found by:** an independent tester (a model).
- **How it showed:** a nightly job began to call an export whose query takes 1.5 s. Users were as quick as ever, and the database was surely said to add 71 ms to the average request.
- **Cause:** the export's `SELECT` was held against the users'. The test for a shift in traffic expected an entry with no past to take no time.
- **Fix:** the headline hedges, and says why, if such an entry's own time explains what is added, unless it has another's name or its users, or the others have become 30% slower.
  A route that such a job calls is an entry however few its requests are beside its service's others.
- **Tried:** counting no added time at all. A second tester (a model) then got `calm` in 9 of 12 looks while a tenth of a route's users moved to a far slower one in growing traffic, so that is undone.
  The job's calls count as requests because it serves nothing. But so does an app behind a Unix socket, or a load generator, so that stays.
- **Cost:** a new route that is slow from its first request, under a new name and with too few users to be missed elsewhere, gets its culprit named only with a hedge. A harmless job still withholds the all-clear.
- **Test:** `a_new_entrys_heavy_queries_name_nobody_surely_unless_it_takes_anothers_users` and `a_new_jobs_few_calls_to_a_busy_inner_service_name_nobody_surely`
  in `crates/3-serve/api/tests/api/all_clear.rs`, each seen to fail first.
  `a_tenth_of_users_who_move_to_a_slow_route_in_growing_traffic_get_no_all_clear` has the second tester's scene, and `known_issue_a_new_jobs_heavy_queries_keep_the_all_clear` the cost.
