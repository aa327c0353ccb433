# K527, K528, K529 and A52: a consumer's sure links went to other messages

**Found by** an independent tester (a model), on real NATS and Redis. A52 was a known limit.

**How it showed.** Calls that share no value with their message were surely put under another: after one pause of 0.6 s, for good (K529); with a consumer that
makes no call for 30% of its messages (K528); and in Node, with several messages in hand (K527). Work that paused for over 250 ms was cut there (A52).

**Cause.** A first call took the next message by count, and a later one its thread's latest. Both were always sure, and nothing could refute them.
In K529 the waiting messages were given up during the pause. The calls then seemed to have no message, which spoilt their method's habit of opening one,
and the rule that should have put the order right only ran for methods with that habit.

**Fix.**

- `order.rs` keeps several guesses of how far the consumer has come. Each first call weighs them by its lag behind the delivery, or behind its thread's last work.
- `chains.rs` weighs an event loop's chains by what usually follows each reply, and how soon. Work that always goes on after a step is waited for, up to 30 s.
- Messages wait for a consumer that has made calls for all so far, and can be named after they are reported.
- Under 90% a link is `unproven`, and so are the messages that may lack it. The matcher halves their confidence, and the process's estimate falls.
- The same mistake elsewhere: a message that was acknowledged with no call took the calls of those that awaited their acknowledgements.

| Live, on busy cores; one run each | Sure links that are wrong, before | After | Calls that are right | The estimate |
| --- | --- | --- | --- | --- |
| One pause | 669 of 813 | 0 of 1,318 | 10%, then 100% | 94%, then 99.8% |
| Skips, one NATS callback | 444 of 988 | 4 of 562 | 55%, then 84% | 99.9%, then 80% |
| Skips, Redis and a pool | 2,356 of 2,482 | 36 of 1,598 | 5%, then 87% | 70%, then 81% |
| Node, Redis | 935 of 3,594 | 0 of 3,539 | 74%, then 100% | over 99.9% |
| Node, NATS | 1,061 of 3,648 | 11 of 3,455 | 69%, then 99% | 99.7%, then 99.9% |

The first column's runs were replayed while the code was written. The second's were new.

**Not taken,** on paper. The probes' rules prove themselves at responses, which a consumer has none of. One lag for the whole consumer would be learned from a shifted order, and then bear it out.

**Tried in vain.**

- Keeping only the 12 likeliest guesses. Once all were behind, the true one never got in: 2 of 3,110 calls were right on the pool's recording. Those near the newest message are now always kept.
- Wholly separate habits for a method's calls that name a message and those that do not. A redelivered entry's first call names none, as two hold its value: 326 of 3,521 messages lost their calls.
- A fixed chance of 0.1% that an opening call is a repeat. A backlog of a few hundred then lost its sureness with nothing amiss.
- A first share of skips of 15%, in place of 4%. On a recording of a filter that began behind a backlog, sure and wrong links fell from 249 to 51.
  But on one of a pool with no skips that never caught up, right links fell from 2,519 to 102 of 2,760.

**Tests.** `consumers/tests/workloads.rs`, `work_that_always_goes_on_after_a_long_pause_is_waited_for_but_a_timer_is_not`, and `a_request_that_may_lack_a_call_by_its_agents_word_is_not_sure`.

**Cost.** A consumer that has been behind since it was first seen is no longer sure, though it may be right. Nor is a pool that takes over 5 ms to begin, where messages come that close:
on overloaded cores one with no skips had 22% of its calls unproven, and 9% wrong. Work that always goes on, and for once does not, may have no end.

## The rest

The recordings are of small consumers in Node, Python and Java, each with 3,300 to 3,600 calls, from packets alone on overloaded cores. The other rows are generated, with three seeds.

| How it showed | Cause | Fix | Sure links that are wrong, before | After |
| --- | --- | --- | --- | --- |
| A pool's threads overtake each other | First calls went in order, and were doubted only after 5 ms of work | `overtaking.rs` weighs each swap by the lags, and takes back the earlier call's sureness before it leaves | Six threads, 250 a second: 18% | 0, with 39% sure |
| The same without probes | All calls have one thread | Two writes within 5 µs show that there are several | Java, batches of four: 409 of 2,474 | 51 of 399, most before that first showed |
| An event loop pauses for 0.6 s (K527) | The one live chain took the call, however badly it fitted | A call at a random time is a rival. Messages that may go on unseen are marked | 6 to 10% of calls | 0.2 to 1.8% |
| The agent begins amid a backlog | Calls for messages that it never saw went to later ones | `unseen.rs`: the order is sure only once the consumer is seen to wait or keep up | Up to 7,309 of 7,309 | At most 18 |
| Skips begin within a backlog (K528) | Calm times made it forget earlier skips, and nothing was taken back | Skips in backlogs have their own habit. A rest with messages still waiting takes back the calls that have not left | All, in each backlog | Only in the first, before its last 250 ms |

The test of the fourth row found one more: after such a start no method had the habit of opening a message, and all calls went to one message for 20 s. A method that follows deliveries now regains that habit.

Node's and Python's recordings kept their links, and lost at most 7 sure ones.

**Not taken,** on paper. Doubting every batch of an event loop too: Node kept its order in all of 1,242 close pairs.

**Cost.** A Java pool that gets batches has 12% of its links sure, against 76%. Of all its links 76% are right, as before. A generated pool of six at 80 a second has 94% sure, against 100%.

## Two truths

| Records | One truth | The other |
| --- | --- | --- |
| A consumer that has never skipped works through a backlog | It takes each message | It passes over some. That shows only when it rests, and its calls have left the host by then |
| A consumer's first message has a call, and 0.9 s later there is another (A52) | Its work paused | A timer made the second. `work_may_come_before_or_after_the_acknowledgement` has just that |

To wait for the answer would hold the host's watermark, and so every trace. Both keep a test that is expected to fail.

**Left.**

- Python's threads never write at once. With batches on overloaded cores, 143 of 2,803 sure links were wrong.
- An unproven link has half its confidence, and not its own chance.
- A long pause is not learned from its first dozen cases, nor in an event loop that works on other messages meanwhile.

**Since then:** [no habit is a proof](../consumers-order.md#the-fallback-no-habit-is-a-proof).
