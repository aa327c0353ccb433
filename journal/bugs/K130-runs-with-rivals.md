# K130: two requests' fan-outs are merged, and their loops mixed, while rated sure

- **Found by:** an independent tester (a model).
- **How it showed:** two requests of 30 parallel calls got 50 to 56% of links, with 41 to 50% of sure links wrong. Two loops on one
  Redis connection had 15 to 18% of sure links wrong.
- **Cause:** A run was folded at a fixed 0.97 or 0.99, however many requests could have made it.
- **Fix:** `belief/rivals.rs` counts those requests without any matching. A burst with rivals is cut at its long gaps into one volley for each
  (`belief/volleys.rs`): in real Node.js a request's calls left 15 µs apart, and the next request's first at least 300 µs later. A piece that is too wide, and a
  loop with rivals, is left to the search or, where that would cost too much, is folded with its confidence divided.
- **Tests:** `requests_that_fan_out_together_are_not_merged`, `wide_fan_outs_that_one_thread_sends_in_turn_are_told_apart` and
  `loops_that_share_a_connection_are_not_mixed_up_and_called_sure` in `crates/2-trace/link/tests/link/rivals.rs`.

| links right | at first | searched call by call | cut into volleys |
| --- | --- | --- | --- |
| generated, 6 requests of 4 calls | 16% | 93 to 98% | 97.8 to 99.6% |
| 2 of 12 | 50% | 91 to 97% | 99.7 to 100% |
| 2 of 30 | 48% | 64 to 74% | 99.2 to 100% |
| real Node.js on a busy machine, 2 of 30 | 50 to 56% | 74%, with 106 of 647 sure links wrong | 92.7%, with none |
| real Node.js, 2 loops | 80%, with 15 to 18% of sure links wrong | 74 to 78%, with none | the same |

- **Tried and failed:** folding whenever the search was cut short. A wide fan-out cuts it short by itself, so 2 of 30 stayed at 51.0%, and
  all 136 sure traces were wrong: the request that was left with no call was sure of that. That can still happen above the limits.
  Counting arrivals and returns together made a request its own rival, and rounds of wide fan-outs fell to 92.2%.
- **Left:** two loops on one connection are unsure and flagged, but not right. In the recording both replies often come in one packet, and each loop then sleeps for
  1 ms. Whenever the two timers change places the rest of both loops is swapped, and nothing but the ends shows it. Shared values give 100%.
  Loops that take turns on a pooled connection without overlapping are not seen as rivals.
- **Cost:** runs with rivals that cannot be cut are searched, so they take more CPU. It was not measured.
