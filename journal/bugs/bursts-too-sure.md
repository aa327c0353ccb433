# Requests that arrive together are sure of each other's calls

- **Found by:** an independent tester (a model). It is part of [K8](K8-wrong-and-sure.md).
- **How it showed:** a real Go service with three calls in turn, whose requests came ten at once, got 81 to 89% of links and said 96%. Sure traces were 75 to 87% right, and it was seldom flagged.
- **Cause:** Such arrivals cannot be told apart, so a path is held only by its response. Where two like calls return together, the requests can trade all that came before.
  Bidding prices calls one by one and cannot see that, and the sign for trades looks at three neighbours and was fitted to arrivals at random.
- **Fix:** `belief/rating/bursts.rs` gives a request with two or more twins the odds of a trade at each such return. They grow with the share of returns that the process answers out of turn, and are
  far higher for a request that seems to have been taken up out of turn by a process that seldom does so. No earlier link is surer than that allows.
- **Tried:** from second 15 of live recordings, from timing alone. The constants were set on the first four, and the others were recorded afterwards.

| service | links right | said, before | after | sure traces right, before | after | flagged, before | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Go, ten at once | 88.5% | 96.5% | 86.9% | 87% | 100% | 5% | 100% |
| Node.js, ten, parallel calls | 86.8% | 98.1% | 94.1% | 90% | 99.7% | 0% | **31%** |
| Node.js, ten, a fan-out | 64.9% | 88.6% | 84.9% | 83% | 97% | 71% | 93% |
| Python's threads, ten | 75.6% | 90.4% | 80.5% | 75% | 99% | 58% | 100% |
| Go, six | 90.0% | 97.5% | 90.0% | 90% | 99.5% | 2% | 71% |
| Go, six, parallel calls | 86.3% | 95.4% | 92.8% | 92% | 98% | 6% | **39%** |
| Node.js, six, a cache | 99.7% | 97.9% | 97.8% | 99.8% | 100% | 0% | 0% |

  Leaving out every process with an exact hint left Go as it was, since its reused connections count as one. The disorder of returns alone left Node.js as it was.
  Counting single twins flagged workers that were 97% right.
- **Then:** three more causes of a missed flag.

| cause | change | before | after |
| --- | --- | --- | --- |
| Twins' parallel calls mingle, and the formula overrates their unsure links | The odds against such a link grow up to 2.5 times | real Node.js with a fan-out, 81% right: flagged 38% of the time. Generated, 88%: 8% | 86%; 68%, with the next |
| A burst is right or wrong as a whole, so the flag flickered | The expected accuracy remembers 12 bursts | real Go, 85% right: flagged 68% | 85% |
| The cheap matcher weighs no trades | It hands a quiet process back when a fifth of its requests come in bursts | generated, three seeds: 80 to 87% of sure traces exact | 96 to 99% |

  Raising the odds for calls in turn too left a Node.js service that was 99% right with 64% of its links sure, so that was dropped. A new live run of eight services, with bursts of eight, flagged those
  under 90% in 35, 53 and 53 of 53 s, and those over 97% never. Sure links and traces were 97% right or more.
- **Cost:** traces of such requests are rated up to 17 points too low. A process with under 100 requests a second that come in bursts stays with the full matcher, unless its host hurries.
- **Left:** the links are no more often right. An instance at 86 to 89% is flagged only about two thirds of the time. The cheap matcher still misses the trades of a busier process.
- **Tests:** `requests_that_arrive_ten_at_once_are_not_sure_of_calls_that_they_may_have_traded`, `bursts_that_begin_after_a_process_has_settled_are_doubted_too`,
  `bursts_of_requests_with_parallel_calls_are_mostly_flagged` and `known_issue_bursts_of_requests_with_parallel_calls_are_always_flagged`. The second failed without the change, and the third's input was flagged 8% of the time.
