# K726: `compare` found no difference in a release that failed a route

**Found by** an independent tester (a model). `1cf00ac1` did the same.

**How it showed.** A release failed 30% of `POST /orders`. `compare release` and `compare label` took the busier `GET /prices`, and said "No call differs by more than chance".

**Cause.** Entries were ranked by their requests alone. And a consumer counted as a request, so it outranked users who have an agent.

**Fix.** The other set is surveyed too, and entries rank by their harm in all: added failures, and a quarter of one for each doubling of a request's time or spans.
Each rise must pass the test that the calls get. To displace the busiest entry, time or spans must also grow by a fifth. Probes have no harm, and harmed requests come before background work and messages.

**What failed.** The first fix ranked by the kind of change alone, above share and purpose. An independent tester (a model) found that a side entry then outranked the harmed main route, where the build before was right:

- `/orders` made 5 calls for 1, and `/healthz` gave 503 for its first 8 s. It compared `/healthz`.
- The main route tripled its calls, in 15% more time. It compared a route with 8% of the requests whose time drifted by 20%, and found no difference.

**Tests.** `a_release_is_compared_at_the_entry_that_it_changed_though_another_is_busier`, `a_release_is_not_compared_at_a_probe_that_fails_while_it_warms_up`,
`a_release_is_compared_at_its_harmed_main_route_though_a_rare_one_changes_too`, `a_release_is_compared_at_the_route_that_it_fails_though_a_busier_one_drifts`.

**Cost.** One more sample of 2,000 summaries. By arithmetic, an entry needs about 2% of the requests for 30% of failures to show in it.
One that only got better, or makes as many calls to others in the same time, is not preferred, so the roll-back of that release is compared at the busiest entry. The weight of a quarter is a judgement, and was not measured.

**Left.** An independent reviewer (a model) read that the busiest entry needs no clear growth, so a drift of 10% there outranks 30% failures on a route with a tenth of its traffic. That was not run.
An independent tester (a model) found that a release which only mends or speeds up a less busy route gets "No call differs", in 2 of 2 runs, since only harm counts.
