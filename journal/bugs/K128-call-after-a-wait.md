# K128: a call after a wait passes for background work

- **Found by:** an independent tester (a model).
- **How it showed:** call, wait 2 s, call, at 250 requests a second: 48% of links, every trace sure, and no flag.
- **Cause:** A step never seen tries only the next few calls, and a stray was named only by the event before it. On a real event loop
  the call was not even a stray: it often leaves beside another request's first call, so the plan grew prompt steps that took it up.
- **Fix:** `belief/waits.rs` works back from a response that nothing explains, to a call that returned just before. It does so once
  such returns come before that method's responses far more often than after, which background work does not. For a class that follows no input
  promptly it ignores the claims of open requests, and `belief/last_calls.rs` drops the later steps of the plan and lets that class come only last
  for 2,000 requests. A step with a wait no longer spends its 400 candidates on calls that end too early to be the last.
- **Tests:** in `crates/2-trace/link/tests/link/waits.rs`, `a_call_after_a_long_wait_is_found_from_the_response`,
  `a_call_after_a_wait_is_found_where_prompt_steps_would_take_it_up` and, against adopting too much,
  `background_work_beside_requests_that_end_in_a_wait_is_left_alone`.
- **Tried:** naming strays alone took generated traffic at 250, 100 and 10 a second from 47, 47 and 49% to 97.5, 98.9 and 99.6%, but the live
  script stayed at 39 to 46% on a busy machine. The table is for the last 20 s of such a recording, from a cold start. Pairing its returns and responses in order gets 99.3%.

| change | links right |
| --- | --- |
| naming strays alone | 42.5% |
| ignoring open requests' claims | 48.9% |
| and a late response 30 times less likely | 51.7%; dropped |
| instead, teaching the prompt steps a twentieth as much | 62.7%, and 74.3% with lower thresholds; dropped |
| instead, the class only last, for 500 requests | 83.4%: it was imposed again at once, and lost the plan again |
| for 2,000 requests (kept) | 86.6%, and 97% from its twelfth second |

  The lower thresholds for every class took the simulated Express of `stack.toml` from 90.9% to 78.3%, so they need a class that is seen to follow no input.
  Allowing it in a haze gained 7 points on the whole recording, which began in an overload, and cost `production` 0.2.
- **Cost:** no time that could be measured on a busy machine.
- **Left:** it finds a request's last call only. At 99% right a live run has 75% of links sure, and is still flagged: the beliefs themselves are that low, since they
  trust the event loop's order too little (`known_issue_an_event_loop_that_waits_before_its_last_call_is_not_flagged`). A process that is
  saturated as it starts takes 30 s to get there.
- **The flag cannot be dropped on timing alone.** That test draws independent gaps and then deals the same times out in order. Left as drawn, the process has like records, and on three seeds gets 80.6, 80.1 and 78.6%,
  of which it says 84%. Whatever trusted the order would be sure and unflagged there (`a_process_that_keeps_no_order_and_waits_before_its_last_call_is_flagged`). Thread ids could show that one thread
  serves all requests, which has not been tried.
