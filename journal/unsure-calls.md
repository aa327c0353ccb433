# An unsure call that waits for a long request

## The problem

From 10 s after a request's end, an answer about its time must have its traces or say that it is partial. In seed 8,400,712 a timer's call of second 4 became a trace in second 28, and the answers between said nothing.

The first diagnosis was that a matcher had held the call for 24 s. That was wrong. Printing each fragment with that call showed:

| Second | What happened |
| --- | --- |
| 4.6 | A cold matcher gave the call to a request, rated 0.80. That request's caller was open for 22 s, so its tree waited |
| 12 | The host moved. The fragment stayed with its lender |
| 28 | The lender was lost. The heir linked the call again, rightly found no parent, and sealed it as `late` |

So no stage was slow. A link that is only in memory can change for as long as its tree waits, and a period that had passed as whole gained a trace.

## Options

| Option | Judgement |
| --- | --- |
| Excuse such traces in the judge | It is less strict, and a reader who took the period as whole does miss a trace |
| Call every period partial that has an unsealed span | Any long request with calls would make minutes partial, though its links are sure |
| Store the links of waiting fragments, and restore them | It is exact, but keeps the wrong link. Each link must be recorded as it is made, since nobody knows yet which trees will wait. A next owner must also hold each request until all its calls are read. Not built |
| **Tell of the unsure calls that wait past their time** | Chosen. A matcher already does so for the calls that it holds, at the same 0.9 |

The host's state keeps the ordinals of its unsealed calls that are rated under 0.9, by their seconds. It is in the checkpoint, since the heir answers for a host whose fragments its lender holds.
A sure call costs one comparison, and an unsure one 8 bytes until the first checkpoint after its seal.

## What is left

A link that is rated 0.9 or more can come out otherwise too, if its worker is lost while its tree waits for over 10 s. Its call is then a `late` trace of which no answer had told.
