# The sentence at the top of the overview

[blame.md](blame.md) has since replaced the rule for slowness, and mended the known weaknesses below.

**Problem.** Someone on call reads one line first. It must name the service that broke, stay quiet otherwise, and not
be drowned by a service that always fails a little. A table sorted by count does none of these.

**Order.** Failures that rose, then added time, then steady failures if they are clearly over 1% of requests. Count alone
puts 300 old failures above 90 new ones; excess over the baseline alone would fail on a recurring incident, whose
baseline holds earlier rounds, so that a stray error wins. Hence the tiers, and the rule that a rise must be at least a
tenth of the worst service's failures. That bar was first a tenth of all failures, until `marrowgate`, where every
domain's ledger breaks at once and none has a tenth. "Clearly" was added after a demo began with 4 stray failures in
about 400 requests.

**Beyond chance.** The first test (commit 1da5b06) took the baseline's rate as exact and allowed 3 deviations. It raised
no alarm on the 13 services of `shop`, which hid its fault: hundreds of services each have their chance, and a short
baseline is often clean by luck. The test is now binomial, on how the failures of both periods divide between them.
False alarms in 4,000 drawn periods of steady Poisson failures, spread over 380 services by Zipf's law:

| baseline's length | failures a period | exact baseline, 3 deviations | binomial, 3 | **binomial, 4** |
| --- | --- | --- | --- | --- |
| 2 periods | 75 | 7.6% | 1.6% | 0.1% |
| 2 periods | 1,000 | 0.5% | 2.9% | 0.1% |
| a fifth of one | 75 | 76% | 0.0% | 0.0% |
| a fifth of one | 1,000 | 46% | 0.1% | 0.0% |

It costs a few seconds: the demo's incident was named after 26 s, where it had taken 20 to 23. A rise from nothing now
takes 9 failures. The factor of two and the 1% are judgement, and were not swept.

**Slowness.** The first rule (commit 1da5b06) wanted the mean of all requests to rise by half. That was a wrong guess:
one service's trouble barely moves the mean of everything. Rules were compared on the same overviews of `shop`, 240 s
with an incident from 180 s, seeds 31 to 33. Incidents were looked at in four periods of 10 to 120 s, and calm runs in
every period of 10, 30 and 60 s after the first minute.

| rule for "slow" | false alarms of 81 | ledger 2× slower, of 12 | ledger 4× | fraud 5× |
| --- | --- | --- | --- | --- |
| all requests' mean 1.5× | 0 | 0 | 9 | 0 |
| own time 2×, and 5% of the mean | 1 | 1 | 12 | 12 |
| own time 1.5×, and 5% | 1 | 10 | 12 | 12 |
| **own time 1.5×, and 10%** | 0 | 10 | 12 | 12 |
| own time 1.25×, and 5% | 3 | 12 | 12 | 12 |

On new seeds, 51 to 55, the shipped rules gave no false alarm in 135 periods and never named a wrong service. They named
the ledger at 2× in 16 of 20 (14 on seeds 41 to 45), at 4× in 20, `fraud` in 20, and `stock` failing 5% of its requests
in 20. The first rule got 0, 13 and 1 of the three slow cases.

**Known weaknesses.** Time is averaged over all requests, so a rare endpoint can slow down unnamed until the page is
narrowed to it, and a shift of traffic towards a slow endpoint looks like added time. A root whose caller's agent is silent counts as a
request if one of its own callees is missing too, since the reason does not say which side it is about.

**What is a request.** At first it was any trace with no `caused_by`. But in an incident the matcher leaves calls without
a parent, and each failed one was counted beside its request: on `incident` (seed 9) 10,608 failures, where 7,941 roots
called from outside had failed. Leaving out only the roots marked `parent_missing` would have removed 596 of the 2,667,
since the matcher takes the rest for background work. So no root that is an outgoing call is a request, nor is one whose
caller is missing. They are listed apart, so that a failing timer is still seen. On `marrowgate` at 1% of its load with
an incident (seed 72), the overview then counted 1,129 failures, as did the simulator.

**The baseline's end.** Time spent is kept by 10 s, and a baseline was rounded outwards. In the demo that put the
incident's first seconds into it, and the ledger vanished from the added time. Its end is now rounded down.

**A sliver of baseline.** Any 3 s of earlier traffic used to be preferred to the period's own beginning. A cluster 18 s
older than its 15-minute period then called 5,070 failures in one minute "no clear rise": against so short a baseline no
one service's 400 were beyond chance. The longer of the two is now taken.
