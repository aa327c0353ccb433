# A consumer's order is no proof

## The problem

A call with no shared value went to the next message in the order of delivery. The chance of that assumed that the consumer keeps its order, and
any chance from 0.9 up was shipped as an observed link, which the cluster rates at 0.998. Five detectors each looked for one way of breaking the order:
overtaking threads, a line for each worker, mixed topics, a run that ends early, and a rest within a run. A consumer that sorts each batch sets off none,
since it leaves the very times of one that does not (K600). K528, K668 and A52 are the same mistake.

## The rule

| A link rests on | Its chance |
| --- | --- |
| A shared value, or a message that waited alone | As before |
| The order, among several that waited | (agreements + 0.7 × 16) / (cases + 16), from the values that the same consumer has shown |

A call now carries that chance, in place of sure or unproven. A message that only silence ends has the chance that such silence has meant the end before, from one half.
`lines.rs`, `overtaking.rs`, `review_rest`, `discount_run` and `discount` are gone. The placing itself is unchanged.

## What it costs

Shares of all calls in the scripted workloads of `consumers/tests`, as means of 3 to 27 runs. "Singles" are the calls of messages that never waited beside another.
Right links and sure singles were the same before and after, to three places, in all 25 workloads but one (0.967 and 0.966).

| Workload | Right | Sure before | Sure after | Sure singles | Surely wrong before | After |
| --- | --- | --- | --- | --- | --- | --- |
| An event loop, 80 a second | 0.989 | 0.982 | 0.951 | 0.984 | 0.0049 | 0.0001 |
| An event loop, 2,000 a second | 0.987 | 1.000 | 0.896 | 1.000 | 0.0130 | 0 |
| Consumers that skip messages | 0.974 | 0.908 | 0.860 | 0.966 | 0.0030 | 0 |
| A busy pool without probes | 0.795 | 0.367 | 0.118 | 0.970 | 0.0369 | 0 |
| Batches, in order | 1.000 | 1.000 | 0.156 | 1.000 | 0 | 0 |
| Batches, reversed | 0.166 | the test failed | 0.117 | 1.000 | over 0.03 | 0 |
| Batches dealt out by key | 0.307 | 0.138 | 0.124 | 1.000 | 0.0125 | 0 |
| One thread that never catches up | 1.000 | 1.000 | 0.070 | 1.000 | 0 | 0 |

So an orderly consumer of batches whose calls share no value loses nearly all its sure links. Nothing tells it from the row below it.

## Wrong guesses

- **That the audit could count every named message.** A commit for a whole batch often holds its last message's id, and a bulk read its first. Both agree with the order whatever
  the consumer does. Only messages in the middle of a run count for the order now, and any counts against it.
- **That bounding the first calls was enough.** With a value in every third message of a sorted batch, 55% of all calls were still surely wrong. A value moved the frontier to the batch's end,
  the next first call found no message left, and so taught that its method opens none. Then it followed a named chain, at full confidence. Once the order is refuted, such a call teaches nothing and has the audit's chance.
- **That the chance could be shipped as it is.** The linker leaves a call under 0.5 to timing, which knows less. It is stated as 0.5 at least.

## Fresh seeds

The first version passed its 60 seeds, and failed about one in a hundred of the next 2,000.

| Cause | Mend |
| --- | --- |
| A value named a chain's last call, and all its earlier calls became sure, though each step had been a guess | A chain keeps the chance that its calls are all one message's |
| A value named a message that had been given up as it waited, so its later calls joined another's chain | Its place is still looked up |
| In an event loop of six, 0.5% of the links from 0.995 up were wrong. One mistake ends a chain, and that chain's next call then fits only another | Each step among several chains is rated 0.5% lower |

Then 1,000 further seeds passed. Larger sweeps found more, each about once in 1,000 to 2,000 seeds:

| Seeds | Cause | Mend |
| --- | --- | --- |
| 503, 847 | A consumer that skips had lost its count, and a coincidence of times passed for a message that waited alone | A count in doubt is a possible backlog, until the consumer is seen to wait |
| 541 | In a pool, a message that was slow to begin passed for skipped | Such a step is rated 0.95. At 0.7, only 72% of single messages stayed sure |
| 4774 | A call that might have opened a message was left unclaimed, but the next call followed it surely | The chain is rated 0.5 from there |
| 8556 | The order had run 20 messages ahead, as values showed, and so each message seemed to wait alone | That too is a backlog, and a refuted order gives no sure link in such a pool |
| 8813, 10390 | In 10390 the consumer is never idle, and its last call is the named one. It is learned the other way round, and 2% of its calls are surely wrong | Raising the 0.5% to 1% changed nothing. Nor did asking for one idle moment before a named chain is followed surely |

Of the last 3,000 fresh seeds, one failed.

## The fallback: no habit is a proof

A habit that is shifted by one call fits every time, and values agree with it. So a call with no value is now rated 0.7 at most if it has a rival (`rivals.rs`):
a later message that may be waiting, or other work of its own thread that may go on. The audit can only lower that. This replaces the second row of [the rule](#the-rule).

| 840 drawn consumers, shares of all calls | Right | Sure | Surely wrong |
| --- | --- | --- | --- |
| Before | 0.886 | 0.590 | 0.0002 |
| Now | 0.886 | 0.485 | 0.00006 |

An event loop of six with no values fell from 0.95 sure to about 0.4, and orderly batches with a value in every third message from over 0.9 to under 0.35.
None of the 6,000 seeds from 200000 is over-rated, nor of those from 100000. Before, 200896 was too, for another cause than the two known ones.

**A wrong guess:** that the rivals are the messages beyond the order's frontier. In 10390 the frontier had run to the last message, and those still waiting had been given up. They count too.

The tests' floors on sure "singles" now count calls that were made with one message in hand. Every call with a value must be sure, and no floor on right links has fallen.
