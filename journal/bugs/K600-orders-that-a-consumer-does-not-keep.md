# K600, K601, K602 and K606: consumers that do not take one message after another

**Found by** an independent tester (a model), on real NATS and Redis and a mock of Kafka, with batches of up to 15 messages.

**How it showed.** Calls that share no value surely went to other messages, in a process that was mostly rated over 99%.

**Cause.** Order was taken for proof. Only a late or missing first call could refute it, and that was forgotten after a few dozen messages.

**Fix.** Each way of breaking the order now has a sign that is looked for.

| The consumer | Its sign | Sure links that are wrong, before | After | Right, after |
| --- | --- | --- | --- | --- |
| Has two subscriptions (K600) | Messages of two topics wait. A method that opens one topic's takes the next of those. Otherwise calls that overlap are unproven (`topics.rs`) | 277 of 471 | 0 of 457 | 100% |
| Makes two passes over a batch (K601) | A method is called several times, and only once all have had their first calls (`runs.rs`) | 369 of 920 | 1 of 501 | 99.9% |
| Tries 5% of its calls again (K602) | A like call has just failed, which has a habit of its own. Other repeats, and skips, are remembered for 1,024 messages | 90 of 156 | 3 of 359 | 98.5% |
| Deals messages to four threads by key (K606) | A worker rests while messages wait (`lines.rs`) | 68% | 0 of 36 | 35% |

Each figure is one live run of the tester's script.

That script showed one more. A reader that hands a batch to a pool and sends `XACK` at once raced the pool's first calls, and took their messages. Such an `XACK` is now left to the matcher.
On recordings of a pool of four, right links rose from 33 to 94% with probes, and from 52 to 89% without.
Those lacked shared values, and live it stayed at 36%: most such calls name their message, and were exempt. A recording with the values now gets 98%.

Where a pool made one message's three calls at once, each went to its thread's earlier message, and 62% were wrong. `fan_outs.rs` notices calls that are sent just after unlike ones of another thread. The threads then count as one.
Real threads race, so any of the three can come first, and the first version got 22% right live. Whether a method opens a message is now learned apart by whether the work in hand has had it.
A recording of that run gets 85%, with 18 of 597 sure links wrong. The same mends a first call that a cache can save.

**Tried in vain.**

- Taking a call for a second pass if its message had queued and none waited behind it. Those two were timed differently, so plain consumers passed for that, and one got 0.3% of its links.
- Counting a pool's workers by their messages. After a pause the order is guessed back and forth, so a shared line seemed to have rests. Calls are counted now.

**Tests.** `consumers/tests/batches.rs`.

**Cost.** A second pass is mostly right but never sure. A consumer that repeats or skips one call in 25, for no visible reason, has about a third of its links sure in such batches.

**Left.** A consumer that sorts or shuffles each batch, and makes like calls for all, leaves the same records as one that keeps the order. The first batches that show a sign can still be partly sure and wrong.
