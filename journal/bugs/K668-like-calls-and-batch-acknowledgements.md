# K668: a consumer of batches had calls surely under other messages

**Found by** an independent tester (a model).

**How it showed.** One thread read batches from a Redis stream and acknowledged each with one `XACK`. With a call and then a loop for each message, up to 19% of sure links were wrong. With two like calls, 3 to 13% of links were right.

**Cause of the first.** The loop had no part in it. Entries' ids mostly share their millisecond, which then proves nothing. Where the first stood alone, the batch's `XACK` shared a value with that message only.
The work in hand, which was the last message's, then went to the first, and the count of messages went back by a whole batch. It stayed there while a backlog lasted.

**Fix.** An `XACK` or `XDEL` of several entries is not searched for values.

| Live runs of 22 s | Runs | With a sure link that is wrong | The most such links |
| --- | --- | --- | --- |
| Before | 3 | 3 | 214 of 1,340 |
| After | 14 | 1 | 5 of 1,752 |

That run's judge also lacked the message of five calls, so it may have mistaken one.

**Cause of the second.** The method opened a message in half of its calls, so only timing was left, and in a batch that tells nothing.

**Fix.** `rounds.rs` learns after how many like calls a message opens, and counts if that has always been the same number. Two live runs on Redis then had all of about 950 links right, and 97% or more sure.

**Tried in vain.**

- Simulated loops with stalls, backlogs and cold starts, which were all right. They had no ids.
- A habit for each count, with the usual bar of 90%. A loop of 1 to 20 then passed for regular, and up to a fifth of its sure links were wrong, for 2% before.

**Tests.** `a_redis_acknowledgement_names_a_message_only_if_it_is_for_no_other`, and `two_like_calls_for_each_message_do_not_go_to_others` with the one after it.

**Left.** Any other call for a whole batch that holds a value of just one message can do the same.
A loop of varying length gets a third of its links right (`known_issue_a_loop_of_like_calls_for_each_message_does_not_go_to_others`). Live it got 10%, and 8 of 87 sure links were wrong.
On a mock of Kafka two like calls still got 17%, probably as its fetches seldom bring single messages to learn from.
