# A closed terminal left a follower's file unreadable

**Found by** an independent tester (a model).

**How it showed.** SIGHUP ended `export --follow` at once, so a Parquet file had no footer and a compressed one no end.

**Cause.** Only SIGINT and SIGTERM were caught.

**Fix.** SIGHUP is caught with them, also by `demo`, `bench` and `cluster up`. A handler would undo `nohup`, so none is set if the signal is ignored. That is read from `/proc`, since `sigaction` needs unsafe code.

**Cost and limits.** None.

**Test.** `a_closed_terminal_ends_a_follower_properly_unless_it_runs_under_nohup`.
