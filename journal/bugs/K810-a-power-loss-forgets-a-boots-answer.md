# K810: after a power loss, a backlog was dated by a guess though its boot had had an answer

**Found by** a developer (a model), who traced the rest of [K730](K730-gaps-dated-by-the-hosts-clock.md).

**How it showed.** An agent started in an outage, and its next start was answered. Then the power failed, and the clock was stepped by 14 s. What was left of the first start's backlog was dated 14 s off. So were its gaps, even if it had been shipped to its end, since the power loss brought its files back.

**Cause.** An answer dates its boot's earlier streams only in memory. Just the running stream writes it down.

**Fix.** When the spool is read, a stream with no answer takes that of the next stream of its boot. No format changes.

**Tests.** `that_answer_still_dates_a_backlog_after_a_power_loss_and_a_step_of_the_clock` and `gaps_that_a_later_start_has_dated_keep_their_dates_through_a_power_loss_and_a_step_of_the_clock`. Both fail without the fix. It was not shown on real processes, as it takes a reboot.
