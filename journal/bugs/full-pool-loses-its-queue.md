# A full connection pool loses its queue, and shifts every later link

- **Found by:** an independent tester (a model). It is part of [K7](K7-under-90-at-500.md).
- **How it showed:** a real asyncio service with a pool of ten got 36 to 51% of links when the pool stayed full, and a fifth of its sure traces were wrong.
  Yet 96% of its calls served the input that had waited longest.
- **Cause:** A pause left a connection idle, so the queue was emptied, and it stayed short until the true one drained. And the share that tells a pool
  from workers wandered about its limit of 0.35, so the queue was followed only now and then.
- **Fix:** After an idle time of under 100 ms as many waiters stay as there are requests with no call out. A pool that has passed 0.35 stays one down to 0.15 (`belief/handover.rs`).
- **Tried:** both changes together, on one recording of each load, from a cold start.

| requests a second | at once | before | after |
| --- | --- | --- | --- |
| 60 | 5 | 97.9% | 97.9% |
| 115 | 12 | 89.7% | **87.7%**, flagged |
| 135 | 31 | 35.5% | 94.9% |
| 160 | 402 | 50.5% | 93.9% |

  Real synchronous workers have a share of 0.1. A first limit of 0.25 gained up to 0.6 points here, but took generated workers for a pool.
- **Cost:** 2 points in the second row, where the pool fills and drains several times a second.
- **Left:** a generated pool that stays overloaded gets 75% after a pause of 85 ms, from 8%, and 50 to 73% with a pause every 2 s. Why was not found.
- **Tests:** `a_pools_queue_is_followed_after_a_pause`, and `known_issue_an_overloaded_pool_keeps_nine_links_in_ten_after_a_long_pause`.
