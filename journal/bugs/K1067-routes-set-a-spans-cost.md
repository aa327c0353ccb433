# K1067: a fleet's routes make a busy agent lose most calls

**Found by** an independent tester (a model), who followed the manual: `from-openapi` for 380 services, set for all hosts.

**How it showed.** At 10,000 requests a second a span cost 200 to 300 µs in place of 5, and 60 to 68% of spans were never made.

**Cause.** Each request tried every route in turn, and again for each unknown word. The routes of `[ids]` were tried in the same way.

**Fix.** Both lists are a tree by segments (`routes/tree.rs`). A path visits only the branches that it fits, and the first of the routes that it meets there still wins.
A router from a library was ruled out: those choose the most specific route and refuse overlaps, where the rules promise the first that fits.

**Cost.** The tree is built at each change of rules, and takes a few MiB for 11,000 routes.

**Tests.** `a_path_meets_only_the_routes_that_it_could_fit` counts the steps, and `the_first_route_that_fits_wins` compares the tree with trying all.
