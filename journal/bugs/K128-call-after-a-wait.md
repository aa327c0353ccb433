# K128: a call after a wait passes for background work

- **Found by:** an independent tester (a model).
- **How it showed:** call, wait 2 s, call, at 250 requests a second: 48% of links, every trace sure, and no flag.
- **Cause:** A step never seen tries only the next few calls, and a stray was named only by the event before it.
- **Fix:** `belief/waits.rs` works back from a response that nothing explains, to a stray that returned just before. It does so once
  such returns come before that method's responses far more often than after, which background work does not.
- **Tests:** `a_call_after_a_long_wait_is_found_from_the_response` and, against adopting too much,
  `background_work_beside_requests_that_end_in_a_wait_is_left_alone`, in `crates/2-trace/link/tests/link/waits.rs`.
- **Result:** generated traffic at 250, 100 and 10 a second went from 46.6, 47.1 and 49.0% to 97.5, 98.9 and 99.6%.
- **Tried and failed:** doing so in any crowd. A move of a process with 2,000 requests a second then got 88.9%, against a floor of 91.2%.
- **Left:** it is off with over half a call in a typical gap, in a haze, behind a queue and while a model is strict. It finds a request's last call only.
