# K35: one GET ended a node

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** `min_duration=18446744073709551615s1000000000ns` made the node exit with 101. Three requests ended three nodes.

**Cause.** Two. humantime 2.4.0 carries nanoseconds only above 10⁹, so `Duration::new` overflows at exactly that. And the panic hook ends the process for any panic outside the matcher, though a reader's question changes nothing and goes to each node in turn.

**Fix.** Reading routes and queries' tasks run on threads that the hook leaves alone, and a panic there becomes 500 or an unread segment. Durations are parsed term by term and added with a check, in one function that orders and configuration files use too. One term cannot reach the overflow.

**Considered.** A limit on the text's length or digits: no small limit could be shown to be enough. A flag set on each poll of a route's future: it would miss the tasks that a route starts, whereas a thread's mark covers them. Peer connections stay on the node's own threads, whoever opens them, so nothing that the node depends on runs on a marked thread.

**Tests.** `a_panic_fails_only_its_question` and `a_sum_that_overflows_is_an_error`.
