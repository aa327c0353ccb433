# All-clear while a route with slow cache misses is frozen

- **Found by:** an independent tester (a model). It came with [the fix for a slow route's usual open requests](agent-restart-reads-as-a-hang.md).
- **How it showed:** 15% of a quick route's requests took 3 s, and one had taken 20 s. Its service was frozen, and the overview stayed calm for 25 to 30 s with 150 to 210 users waiting.
- **Cause:** a route that is often slow was judged only by the age of its open requests, against twice the longest that ended. Their number did not count. A route whose mean is over half a second had always been judged so.
- **Fix:** an often slow route is excused only while no more are open than in its median step, plus chance. On slower routes, clearly over twice the usual number withholds the all-clear once the oldest has taken four times the usual time.
- **Tried:** nothing else. Undoing the earlier fix would bring back a sure false hang.
- **Cost:** a sudden surge on a route that is often slow can give `unknown`, or a hang if its answers have fallen too. A frozen route whose mean is over half a second is still named only after twice its longest request.
- **Test:** `a_frozen_route_with_slow_cache_misses_is_named` and `one_long_request_does_not_excuse_far_more_open_ones_than_a_slow_route_has` in `crates/3-serve/api/tests/api/hedges.rs`, each seen to fail first.
