# K130: two requests' fan-outs are merged, and their loops mixed, while rated sure

- **Found by:** an independent tester (a model).
- **How it showed:** two requests of 30 parallel calls got 50 to 56% of links, with 41 to 50% of sure links wrong. Two loops on one
  Redis connection had 15 to 18% of sure links wrong.
- **Cause:** A run was folded at a fixed 0.97 or 0.99, however many requests could have made it.
- **Fix:** `belief/rivals.rs` counts those requests without any matching. A run with rivals is left to the search, or, where that
  would cost too much, is folded with its confidence divided among them.
- **Tests:** `requests_that_fan_out_together_are_not_merged` and `loops_that_share_a_connection_are_not_mixed_up_and_called_sure` in
  `crates/2-trace/link/tests/link/rivals.rs`.

| generated traffic | right before | after | wrong among sure, before | after |
| --- | --- | --- | --- | --- |
| 6 requests of 4 calls | 15.8% | 95.4% | 1,002 of 1,203 | 70 of 2,555 |
| 2 of 12 | 49.5% | 91.1% | 1,201 of 2,401 | 17 of 764 |
| 2 of 30 | 48.4% | 73.3% | 2,191 of 4,263 | 0 of 3 |
| 2 loops | 82.4% | 87.2% | 624 of 8,854 | 31 of 7,741 |

- **Tried and failed:** folding whenever the search was cut short. A wide fan-out cuts it short by itself, so 2 of 30 stayed at 51.0%, and
  all 136 sure traces were wrong: the request that was left with no call was sure of that. That can still happen above the limits.
  Counting arrivals and returns together made a request its own rival, and rounds of wide fan-outs fell to 92.2%.
- **Left:** 2 of 30 gets 63.6% on a second seed. So two wide fan-outs are unsure and flagged, but far from 90%, and two loops at 87% raise no warning. Splitting a burst by its
  usual width was not tried. Loops that take turns on a pooled connection without overlapping are not seen as rivals.
- **Cost:** such runs are searched, so they take more CPU. It was not measured.
