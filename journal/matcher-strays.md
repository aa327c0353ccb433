# Calls that no plan explains

**Problem.** A plan that lacks a step never finds it: the call is left over, its class is learned to be background work, and the search
stops looking. On `production`, services with loops or fan-outs of hundreds of calls got 19.5% of their links, and their calls passed
for complete background traces. The other way round, a queue's jobs inside a web process were given to its requests.

Figures are from a cold start and from timing alone unless said, one run each.

| change | where | before | after |
| --- | --- | --- | --- |
| one ordered pass names a request for each stray, by the event just before it | long loops and fan-outs | 19.5% | 50% |
| the same | calm Express, with evidence | 96.5% | 99.8% |
| fold a loop on one connection, or a burst, into its first call | long loops and fan-outs | 50% | 86% to 89% |
| background work bids for the calls that follow its returns | `queue-worker`, jobs left alone | 68.8% | 95.9% |
| a job's bid never falls, since its cause may have left the board | the same, in rounds of 250 ms | 90.6% | 98.8% |
| all changes together | `production`, seed 11, 20 s with a storm | 71.5% | 84.7% |

A class is believed to be background work only as far as its calls also start while no request is open. That needs no matching, so a
matcher that has lost a class cannot talk itself into it.

| tried | result |
| --- | --- |
| job bids two and four times stronger, before the bid was kept | 90% to 91%: the bids were lost, not weak |
| let every class bid as jobs | three branches at 500 lost 12 points: a class that had lost its requests lost more |
| hold requests that end near a stray | hurt fire and forget, and adopted background work |
| more weight for named strays in teaching; weights for calls not awaited; a bound from presence on a class's lone share | nothing |

**The price.** From a cold start, background calls left alone fell from 98.8% to 97.5% on `busy`, from 98.6% to 96.8% on `marrowgate`, and from 99.6% to
98.8% on `incident`. Among the shapes at 500, branches lost 1 point, loops of 40 lost 3, the window 2 and the fan-out of 50 lost 5. The chain of 30 lost 0.2 at 100,
the hedge 1 at 10, and the cancelled hedge 3.2 at 100, each on one seed of two. I did not find which change costs which.

## Where naming strays does harm

Switching each change off in turn showed that the price among the shapes came from naming strays. Among hundreds of open requests a stray is a search's
miss, and its name teaches a false step. Links right, from timing alone, one run each:

| strays are named | loops of 40 at 100 | branches at 500 | retries at 500 | Express, calm shop | Express at 500 | `production`, 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| never, as released | 54.7% | 86.0% | 99.6% | | | |
| always (kept) | 52.4% | 82.1% | 99.3% | 92.0% | 49.1% | 85.1% |
| only for a class that is mostly unwanted | 57.1% | 86.2% | 99.5% | 91.4% | | 84.6% |
| not where calls are crowded or links in doubt | 57.9% | 85.6% | 99.5% | 90.5% | | 85.0% |
| the same, but for such a class | 55.4% | 86.2% | 99.5% | 91.4% | | 84.7% |
| the same, and only among over 64 open requests | 55.2% | 86.2% | 99.5% | 92.0% | 55.6% | 84.8% |

The last row was landed (`2615a38`) and taken out again. A crowded process then failed to learn that two calls had changed places, and got 64% in place of over
91%; three more tests of recovery lost up to 2.5 points. Strays are how such a process follows a change, so a gate must tell a change from a crowd. The calm shop's column is of all its services. The hopeless shapes at 500 did not come back: the window, loops of 40 and the fan-out of 50 stay 1 to 11 points lower.
