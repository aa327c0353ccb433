# Knowing when a whole run is wrong

These caps were replaced by [one fitted formula](matcher-rating.md).

**Problem.** Beliefs weigh the rivals that the model can see. When the model is wrong, as when every link is shifted by one, nothing
inside it objects: `orders` behind a slow database got 2% of its links and rated them 94% to 98%.

**Decision.** Cap a process's confidences by signs that do not rest on its beliefs: calls that nobody takes, strays, requests that only a
surprise explains, a round that ran out of work, and a backlog whose queue was not found. A shifted run leaves these at its ends. The
counts fade over 1.5 s, so the flag follows within seconds. A link with [exact evidence](matcher-evidence.md) is not capped. This is a
fitted rule. It does not weigh the shifted rival itself.

| cold, timing alone | after |
| --- | --- |
| `slow-database`: links rated 0.9 or more, in the worst 5 s of any instance | 96% right |
| `marrowgate`: links rated 0.9 or more | 97% of all |
| `marrowgate`: calibration error | 0.3 points |

| tried | result |
| --- | --- |
| a usual backlog that starts from the first round's | services with natural waits were flagged 100 times on `marrowgate`, against 6 |
| one whose memory grows with the square of the age | a backlog from second 4 became usual, and 92 of 239 sure links were wrong. It grows with the cube |
| a cap for narrowed searches | nothing |

## A trace's confidence

Errors come in runs, so a product of links is too low, and it ignores calls that a request lacks. A request's confidence is the belief
in the paths that hold exactly its calls, lowered by the process's lost calls. A trace's is the product over its requests.

Its calibration error for requests is 0.1 to 2.5 points on most inputs. It is 20 to 30 on hopeless processes, on wide fan-outs and on
Express at 500, where requests are rated 74% and 52% are exact. Twenty like calls at 10 at once are rated 6%, and 94% are exact.

## What is left

Sure links still fall under 80% in some worst 5 s: 79% for loops of 40 at 100 at once, and some cold starts.
On `production`'s seed 201 the worst is 47%, in an instance's first seconds, against 23% before; with evidence it is 78%.
