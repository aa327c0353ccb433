# A saturated process, and a ceiling on work

**Problem.** A process that receives more than it can serve keeps thousands of inputs waiting. Each then has thousands of plausible answers, and
no beam holds the true path. Such a process got under 1% of links, and its searches took more than a core, which made traces late.

Figures are links right from a cold matcher, from times and methods alone, with a round for each 250 ms. "Before" is `11abb25`.
CPU is the matcher's alone, on an overloaded machine where times vary by half.

## The ceiling (`10ec150`)

The allowance only narrowed searches. By that commit's account, the narrowest still cost a saturated process three cores, and a coarse clock ten.
Debts were forgiven, a large overrun made the scale NaN and so switched pruning off, and nodes with equal times were walked without being counted.

Searching and bidding now stop at 30 million units of work for each second of input, and a cold start may borrow one second. The instance is then
reported as cut short. `belief/bounded.rs` holds five hopeless inputs to that count.

The ceiling counts work and not time, so that the same batches give the same links. A unit is about 15 ns on an idle machine, and more when paths are scattered.
The copies that check confidences and try new plans each have a ceiling of their own. So it does not promise one core: on the overloaded machine the worst second took
up to 2.1 s of CPU for a saturated process (2.3 s before), and 3.6 s for 5,000 requests at once on a millisecond clock. A node that falls behind also cuts the host's effort.

## Following the queue

Most runtimes keep an order, so the time at which each input was taken up can be found without any link. The search is given that time, and sees a prompt process.

| shortage | how the time is found | commit |
| --- | --- | --- |
| cores | a hidden Markov model follows the queue's head from the kinds of messages: in order, backwards in each poll, or in the order of a level-triggered `epoll` | `4fb56ea`, `1799f38` |
| threads | a request starts when an earlier one responds, a fixed number of places before it. Responses vote for that number | `4fb56ea` |
| any, if each request makes one call and then waits | arrivals and calls are paired by counting | `2894107` |

Simulating the kernel's ready list exactly (`faa8b0a`, dropped in `28e03ad`) needs the time of every poll. On a real Node.js service it lost them within a second.

These are the processes of `examples/workloads/saturated.toml`, each 5% to 20% over its capacity. Each cell has seed 721 before, then seeds 721 and 722 now.
"Warm" has 4 s at half load and then 5 s saturated. "Recovering" has 3 s saturated and then 7 s at half load. Calm seconds count too.

| runtime | cold | warm | recovering | worst calibration error now | µs a span, cold |
| --- | --- | --- | --- | --- | --- |
| `nginx` | 0.6% → 94%, 97% | 29% → 96%, 91% | 47% → 96%, 97% | 1.4 | 50 → 20, 20 |
| `node` | 3.6% → 99.7%, 75% | 35% → 99.7%, 97% | 46% → 99.8%, 81% | 7.4 | 142 → 14, 106 |
| `go` | 0.5% → 83%, 78% | 29% → 94%, 94% | 44% → 88%, 90% | 3.4 | 100 → 47, 83 |
| a pool of 160 threads | 25% → 99.1%, 99.8% | 46% → 99.7%, 99.9% | 67% → 99.3%, 99.8% | 0.2 | 97 → 9, 6 |
| `python` | 0.7% → 2%, 4% | 32% → 32%, 31% | 40% → 48%, 28% | 6.8 | 44 → 307, 248 |
| `java` | 0.7% → 0.4%, 0.8% | 29% → 29%, 29% | 45% → 43%, 45% | 19.1 | 66 → 28, 40 |

The last two shuffle each poll, so there is no order to follow. They are flagged as below 90%, a second or two after they saturate. The Python process now costs
more than it did, and gains nothing by it.

## A real saturated service

We recorded nine runs of a Node.js 20 service with three plans, which can serve about 1,600 requests a second. The load was open-loop, and the truth was in a header.
The service and its recordings are not distributed. It does much worse than the simulated one.

| run | before | now |
| --- | --- | --- |
| warm, a surge to 1,700 or 1,900 a second that leaves up to 1,600 open | 68%, 53% | 95%, 80% |
| warm, a surge to 1,900 or 2,300 that leaves up to 4,700 open | 28%, 27% | 58%, 62% |
| warm, a surge to 2,500 or 3,000, with thousands of calls waiting for new connections | 28%, 36% | 40%, 42% |
| cold, at 1,900 to 2,500 throughout | under 1% | 0 to 2% |
| the first row with its first 1.5 s, in which the process is itself starting | 4%, 4% | 62%, 21% |

Links fall off as the queue passes about a thousand inputs. Calls on new connections then left up to seconds late, and often under half of the messages were in
order of arrival. The last row learns wrong plans in its first second. It is flagged, but its confidences are off by 9 and 18 points.

## Processes that were wrongly taken for a queue

We ran 11 plans on 7 runtimes at 40% and 85% of capacity, some also on a millisecond clock, each with the queue code on and off. All these faults were at `496134e`.
A cell has links right, and their mean confidence in brackets.

| process | taken for | then | now | the rule now |
| --- | --- | --- | --- | --- |
| half of the requests sleep 5 ms before their one call | one call each | 20% (91%), not flagged | 69% (64%) | calls must leave at the even pace of one thread with a backlog |
| all of them do | one call each | 3% (86%) | no links, flagged | the same |
| one call each, on racing threads | one call each | 76% (76%) | 88% (83%) | the same |
| one thread that shuffles each poll | one call each | 52% (91%), not flagged | 46% (64%) | half of the polls are taken to be in order, not 85% |
| calls of 1 ms, with gaps as long | a short queue | 19% | 51% | a short queue must be strictly in order |
| calls of 1 ms, on a millisecond clock | a short queue | 11% | 41% | a coarse clock is not watched. No true queue was ever found on one |
| the Java process of `incident`, seed 301, after a pause | a pool | 85.5% | 92.3% | the winner needs 12% of the voters, and must keep winning |

On a new seed, with slowdowns and overloads added, the queue code took 11 of 127 such runs for a queue, and lost links in none.

These rules have a price. Nothing shows whether a thread shuffled its poll, so one that did not gets 99% of links with a confidence of 68% to 91%, and is often flagged.
Pairing also helped racing threads at 85% load: a Go process fell from 32% to no links, and a Java one from 53% to 37%.

Two more faults showed on the way.

- A search that finds no path takes every call for background work. With no links it had no doubt, so a process with 0% right was not flagged. Now, where most calls get no
  parent among a crowd of requests, they count as wrong in the expected accuracy. A crowded process whose calls really are mostly background work is flagged too.
- In one run of the real service, a peak near its callees' latency of 30 ms passed for a fixed delay. It fell from 99% to nothing for two seconds. A process that is linked well is no longer watched for one.

## What each part earns

Each part was switched off in turn, on 27 saturated runs whose mean was 76.8%. One run swings by 30 points with any change, which is a point of that mean.

| part | without it | |
| --- | --- | --- |
| rehearsing a cold process's first outputs | 69.7% | kept |
| the order of a level-triggered poll | the five real runs fall from 67% to 48% | kept |
| bridging short breaks in a run | those fall to 59% | kept |
| a response vouching for the requests beside its own | 71.6% | kept |
| extending a run backwards | one Go run loses 28 points | kept |
| starting from the learned plans | 76.9%, but 13 more warm Go runs fall from 92% to 81% | kept |
| lower confidence where the head misses outputs | those 13 have a calibration error of 1.5, not 1.0 | kept |
| random starts, a start at the next wave, random origins, a growing memory | no change beyond that swing | removed in `15bf2bb` |
| a first call on a connection may be late | six of the nine real runs gain 3 to 44 points | removed in `1e74184` |

## Other hard input

| input | before | now | µs a span now |
| --- | --- | --- | --- |
| 5,000 requests at once (`examples/workloads/crowded.toml`), five seeds | 97.9% to 98.2% | 97.9% to 98.3% | 37 to 46 |
| the same on a millisecond clock, seeds 721 and 722 | 82% on the first | 55%, 92% | 164, 243 |
| 3,000 methods with plans of their own, in Zipf's shares | 99.1% | 98.9% | 21 |
| the real Node, Java and Go captures on a millisecond clock | 98%, 83%, 71% | 98%, 86%, 73% | 13, 122, 110 |

The first two depend on where the first batches are cut. Of 16 shorter runs of the first, two learned a wrong plan and stayed at 88% to 92%, both before and now.
Another that did so expected 91%, got 87%, and was not flagged.

## Where the limit lies

- A runtime that shuffles a long queue leaves no signal that we can use. Neither, in our runs, does any saturated process on a millisecond clock.
- A cold follower learns its habits while the queue is still short. If it loses the head then, it may never find it: two of three cold Go runs with fan-outs got under 6%.
- The expected accuracy leaves out calls that get no parent until they are the majority. Two processes that sleep before some calls left out a third, and were not flagged.
- `reconstruct` warns only of the instances that are below 90% as the file ends.
