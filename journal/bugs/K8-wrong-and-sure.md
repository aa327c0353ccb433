# K8: wrong links and traces are rated sure

- **Found by:** the project's own measurements, and an independent tester (a model).
- **How it showed:** sure links were 47% right in the worst 5 s of `production`, traces were 10 to 30 points too sure, and the flag missed instances at 85 to 90%.
  On a real process with 40% of its links right, all 141 sure traces were wrong.
- **Cause:** [The fitted formula](../matcher-rating.md) replaced the caps behind the first figure, and the worst 5 s of `production` is 92% on the documented seed. But a request
  whose own links were all sure stayed sure, though the calls that others had wrongly taken were someone's.
- **Fix:** A request's confidence is at most one less half the doubt in its method's links (`belief/rating/mod.rs`).
- **Tried:** this ceiling was measured only together with the other fixes to links. With them the error of traces' confidence went from 2.8 to 1.5 points on `production`, and from
  2.5 to 0.6 with all evidence. It rose from 2.2 to 3.7 on `marrowgate`, and from 1.5 to 1.9 on `incident`. With all evidence the worst 5 s fell from 95% to 92%, and why was not found.
  The weights were not fitted again.
- **Cost:** good traces of a doubtful method are rated lower.
- **Left:** a call sent over 2 ms after the response passes for background work, in a sure trace and with no flag. The same holds for the calls that a request makes after its customer has given up.
  Not measured again: the shop's saturated Express, the fleet with heavy tails, the 2 s recording of a cold Java process, and the flag's misses. On one of two seeds, requests that only wait, one after
  another, adopted nearly all random background calls.
- **Tests:** `known_issue_a_request_that_lacks_a_late_call_is_not_sure` and `known_issue_an_instance_that_loses_its_late_calls_is_flagged` in
  `crates/2-trace/link/tests/link/known_issues.rs`. The ceiling has no test of its own.
