# K8: wrong links and traces are rated sure

- **Found by:** the project's own measurements, and independent testers (models).
- **How it showed:** sure links were 47% right in the worst 5 s of `production`, traces were 10 to 30 points too sure, and the flag missed instances at 85 to 90%.
- **Cause:** [The fitted formula](../matcher-rating.md) sees only the rivals that a search saw, and traffic like that in its fit. [Late calls](late-calls.md), [bursts](bursts-too-sure.md) and
  [a full pool](full-pool-loses-its-queue.md) have their own files. The table has the rest.
- **Fix:** a limit for each, beside the formula. The weights were not fitted again. Each figure is of one input.

| cause | limit | before | after |
| --- | --- | --- | --- |
| Calls that others wrongly took were someone's | A request is at most one less half the doubt in its method's links | error of traces 2.8 on `production` | 1.5, with other fixes |
| A customer gives up, and the handler goes on | It falls with the calls that are left over after such requests (`abandoned.rs`) | 89% of sure requests exact | 100% |
| A plan that often misses a step takes it for optional | A request without that call bears its class's doubt | 78%, in real Express with shared values | 94% |
| In a process at 37%, one method's plan lacked a call | The worse the process, the less risk a sure request may have | 1% of about 400 sure requests | hardly any is sure |
| A lone request that only waits fits any background call | Such a link is no surer than it is that the class is no background work | 16% of adopted calls sure | none |
| Calls that are lost while one request is open | They count against that method's requests | not measured alone | |

  Three changes are to the flag. A class with a small share of background work is known by what goes on while the process is idle: a process with every link right was flagged 67% of the time, and now
  0 to 24%. A young process remembers only a quarter of its links, which took a recording of [periodic requests](K129-periodic-requests.md) from 45% to 8%. And it remembers 12 requests at least.
- **Tried:** timing alone, or with all evidence, after all of these but the last two changes to the flag and the limit for bursts. `production` has heavy tails.

| input | sure links right, worst 5 s | sure requests exact | 5 s under 90% and not flagged |
| --- | --- | --- | --- |
| `production`, two new seeds | 91%, 92%; 83%, 94% | 99.8% or more | 6 of 313, 2 of 328 |
| four recordings of real stacks from `5aeb9ab` | 93% or more | 99.2% or more | 1 of 23 |
| four runs of the shop at about 500 or more at once, short of CPU | 80% or more | 99% or more | 0 of 67, in two of them |
| real nginx that retries past a refused connect | 99% | 98% | none under 90% |

  Behind nginx 3% of links are wrong, mostly connects that two requests made within microseconds. Nothing was changed for that, as the ratings say so.
- **Cost:** good traces of a doubtful method or process are rated lower. The error of traces' confidence rose from 1.5 to 2.4 points on `production`, from 3.7 to 4.4 on `marrowgate`,
  and to about 6 where gaps are 4 to 6 ms. No row of links fell by over 0.1.
- **Left:** a rare method whose like calls follow no event promptly loses them, and [its first requests are sure](long-requests-lose-their-calls.md). The flag misses about one bad
  5 s in 50, mostly of such methods. A 2 s recording of a cold Java process was not measured again.
- **Tests:** `crates/2-trace/link/tests/link/late.rs` and `honesty.rs`. `.ci/checks/accuracy` holds the recording of Express.
