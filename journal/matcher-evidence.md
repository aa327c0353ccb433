# Evidence names a request, and order breaks ties

**Problem.** Real Express got 55% to 88% of its links. It holds the calls to one peer and writes them in one packet, so their gaps
say nothing of which is whose. Synchronous workers behind a backlog got 2%. Both have exact evidence that the matcher ignored: a
[shared value](shared-values.md), a [worker](agent-workers.md), or a transaction on one connection.

Figures are links right from a cold start, one run each, on recordings made while the machine was heavily loaded. They were tuned on.

## Names

A name is a strong prior and not a verdict, since a hot key or a pooled thread id gives false ones. A named call is 20 times likelier
for its own request, and for others as likely as the name is to be wrong. Each class of calls counts how often a search overrules each
kind of name, and ignores the kind above 6%. A value from an earlier reply, or a transaction, names whoever made an earlier call, so
such calls form a chain, and a search that takes its root must try the rest however late they come.

| input | timing alone | with names |
| --- | --- | --- |
| Express, calm | 85% to 90% | 98.7% |
| Express, 500 at once | 54% to 68% | 91% to 95% |
| synchronous workers behind a slow database | mostly wrong | over 99% |
| `production` | 84.7% | 93.7% |

| tried | result |
| --- | --- |
| trust up to 12% or 9% of overruled names | a hot key cost 0.4 to 0.8 points. At 6% it costs under 0.2, and Express loses nothing |
| count a named call that fits no path against its name, and take names back | Express 98.65% → 97.8% calm, about 92% → 89.8% busy. True names often fit no plan yet |
| count overtaking on every thread id, and name as each request ends | when unique ids turned into pooled ones, the first second lost 5 to 8 points. Now only reused ids count, and the whole round is judged first |

A value that turns false is not free: its first second can fall to 90%, and the next four lose 0.5 points.

## Order

An event loop answers inputs in turn, so like outputs leave in the order of their causes even when their gaps are lost. Each class
learns how rare overtaking is, and a move that overtakes a neighbour loses that much. It took calm Express from 85% to 89% or 90%
from timing alone.

Stronger exponents cost real Java 0.15 points. More candidates within one packet, and always using a connection's last user, gained
nothing.

What this left in Express is in [its own entry](matcher-counting.md), and Flask's threads are now [told apart by the agent](agent-workers.md#threads).
