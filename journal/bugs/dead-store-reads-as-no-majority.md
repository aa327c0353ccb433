# A store that was down read as a lost majority

**Found by** an independent tester (a model).

**How it showed.** After the nodes restarted with their S3 store down, `reqpath_cluster_reachable` was 0 although `status` answered. Its alert says that a majority may be gone.

**Cause.** The series also needed the instances' reports, and no node can give those while it cannot load its hosts' books.

**Fix.** A status that names hosts as unaccounted for is enough. `reqpath_hosts_unaccounted` and `reqpath_store_failing` tell the rest.

**Cost.** None.

**Test.** `hosts_that_wait_for_a_store_do_not_make_the_cluster_unreachable`.
