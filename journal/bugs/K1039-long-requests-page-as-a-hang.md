# K1039: the worst day declared a false incident, "holds 18 requests open"

**Found by** an independent tester (a model).

**How it showed.** At a fifth of its size, the worst day had that incident in two runs of three.

**How it was traced.** One cell alone declared nothing false. Its records show routes on which one or two requests now and then take 3 to 13 s, and a fleet of ten copies makes those 10 or 20 at once.
We kept only the records of two such services from `reqpath sim production --probes --scale 0.2`, and replayed them into one node of 0.3.0.
Their errors were cleared, and a service with a few steady ones stood in for the rest of the fleet.

| Seed | 0.3.0 | With the fix |
| --- | --- | --- |
| 11901 | A false incident of `billing-audit`. 18 of 115 overviews told of requests that are held open | None, and 2 overviews |
| 11903 | The incident "invoices-rates holds 18 requests open", and 14 overviews | None, and 4 overviews |

**Causes.**

1. What is usually open was the median step's, which for such a route is nothing. Only under 15 requests got a hedge.
2. A sure accusation paged at its second look if *any* request of the fleet had failed. That rule was meant for a culprit's own failures, and in a large fleet some request always fails.
3. Open requests count only if as many answers are missing. But the newest seconds always lack the traces that wait for some other host's late agent, so that check passed.

**Fix.** Open requests accuse nobody if their method has lately had a burst of half as many that took as long and ended well.
Only a suspect's own failed requests page at the second look. Requests that are merely open must go on for as long as a slowdown.

**Left.** The third cause. Waiting for the latest agent of the fleet would delay every true hang by as much. So a route's first such burst is still named in the overview while it lasts, though nobody is paged.
The whole worst day has not been run with this change.

**Cost.** A hang with no failed request of its own is declared 4 to 14 s later than it was in a fleet where others fail. In 210 drawn scenes, incidents that were sure and prompt fell from 93 to 86, by this and the fixes that came with it.

**Test.** `long_requests_that_come_together_get_none_unless_they_hang`.
