# One test of change, and one ranking

This replaces the detectors of [blame.md](blame.md), [finding.md](finding.md) and [all-clear.md](all-clear.md). Their incidents remain as tests.

**Problem.** The verdict had 141 numeric constants, 27 kinds of doubt, five tiers, and six ways to ask whether something had risen. Each
came from one remembered incident. On a mixed fleet it led to the cause in 3 of 12 faults: it named a worker that no failing request reached,
put a service's usual errors on a slower database, and gave the all-clear while a service failed every call.

## The design

| Question | Chosen | Dropped |
| --- | --- | --- |
| The test | The likelihood ratio of two Poisson rates, for counts and for time alike. Time is divided by its lump, the variance over the mean | On paper: a z-test against the baseline's rate, which trusts a lucky baseline and needed a "+1" in each use. A rank test, since roll-ups keep own time only as a sum |
| The onset | Grow a baseline from the lowest steps, then try the high steps together with each end of the period | On paper: the best split of the sorted steps, which chance alone takes to nearly four deviations among 24 |
| What a callee explains | Conservation. Its failed calls and added time first pay for what traces already put on it | The old test of each callee by itself, which needed separate rules for rare errors, for two troubles and for errors before the onset |
| Reach | A sample, one trace in 16, of which method calls whom. It reuses a retired kind of cell that `f070e7d` skips, so it needs no feature level | On paper: roll-ups by entry, which multiply the cells read; and reading sample traces at query time, which makes the core wait for I/O |
| The ranking | One unit, failed requests, with 30 s of waiting as one. Confidence is the leader's share | Tiers, in which any rise in failures beat any slowdown |

It has 41 numeric constants, of which 17 are shared grades, and 14 doubts. It is hardly shorter, at 4,000 lines against 4,250, though it now also
judges queues, background work and reach. What real programs do when a callee breaks still has to be written down: breakers, pools, bursts, restarts.

## Trials

The shop's 95 runs and 24 new ones were recorded once, with the agents of `f070e7d`, at a load average of 70 to 110 on 32 cores. 13 were void. Both
models judged the same recordings, which lack the list of open requests. The new ones were written before the model and first judged after the third row.

| The 78 known incidents | Right | Right, hedged | Unsure | Wrong |
| --- | --- | --- | --- | --- |
| `f070e7d` | 61 | 15 | 1 | 1 |
| First draft, on the 68 recorded by then | 54 | 9 | 2 | 3 |
| The baseline keeps its usual range; harm fades by time; a dwarfed callee is an echo | 59 | 16 | 1 | 2 |
| Unprecedented lumps; company scales with its size | 59 | 17 | 1 | 1 |
| Last calls that failed explain waiting; a place ten times slower is a finding; an echo needs slower siblings | 60 | 18 | 0 | 0 |

| | `f070e7d` | Now |
| --- | --- | --- |
| 21 new incidents, first try: right (hedged) | 21 (2) | 21 (3) |
| Seven healthy runs on that starved machine: calm, no all-clear, accused | 4, 1, 2 | 4, 3, 0 |
| Simulated `shop`, 28 incidents in two periods each: right | 46 | 46 |
| 126 of its healthy periods: calm | 126 | 126 |
| `production --scale 0.02 --load 0.6`, seeds 9452 and 9453: failures put on `ledger-db` | 99.3%, 99.3% | 99.4%, 99.4% |

The ten simulated misses are the same five incidents for both, which kept the all-clear: four services whose own short gaps grew 20 times, and an optional callee that failed 30% of its calls.
So on faults of the shop's kind the gain is small. It is in the listed bugs, and in starved healthy runs.

## What was wrong on the way

- **A baseline of the lowest steps flatters the past.** On a noisy machine it was often one lucky step, against which everything was slow. Earlier steps that are nearer to it than to the hot ones now rejoin it.
- **Eight lumps cannot be significant against a short baseline.** A 9 s lock held eight connections, which gave 1.6 deviations, and their service was named surely. Lumps ten times as long as any before now count as what never happened before.
- **"A callee with 1% of the added time is an echo"** mended a saturated Express, whose bursts had convicted the catalog. It was a wrong guess: in `production` the slow database has 1 to 2% of the time that requests queue for it, and 71% of the failures
  left it. What differs is the caller's other callees, which bursts slow too. No scene had shown this, so one was added.
- **A hint is not enough to withhold the all-clear.** This ratio gives ten failures after a clean quarter two deviations, where the old test gave fewer. It takes three.
- **Naming nobody against a short history** gave the all-clear to a real slowdown in a file's first minute. A slowdown that is felt now always withholds it, whether or not anyone stands out.
- **Background work by method** took an agent's restart for work that had stopped. It now goes by whole edges.
- **One pause is many lumps,** since all its requests are slow together. A lone step must therefore move its typical span as well.
- **The newest step may be a sliver.** "Its calls have stopped" was judged on the last hot step alone. In `errors-behind-http2` a fifth of requests still reach payments, so a step of half a second often had none,
  and payments had "stopped serving": 3 of 52 live runs, and two of those began in the same second. Judging the recordings again showed nothing, even at 800 moments, since a past period is read in whole steps.
  Cutting the *traces* off 0.3 to 4 s into a step showed it in 51 of 224 cuts. Taking as many last steps as make a sample, with a margin for chance, left 3. A callee is now also gone only if its caller's requests go on.
  A verdict that depends on the clock's phase passes most runs, so cut recordings that way after any change of blame.
- **A distrusted certificate may leave no alert.** asyncio just closes, so its 140 handshakes had no outcome, and the caller was named with a hedge. One such span proves nothing, since a client may have found another connection.
  But when they take the place of an edge's calls, they count as failed.
- **A callee's old slowness explained a new queue.** A database had been 30 times slower for 25 s, harmlessly, when its pool was cut to one. The baseline drops high steps, so the database was named. It now fills no pool if most calm calls were as slow.
- **A 504 is "given up" at both ends,** so a balancer with a timeout of 15 ms made its caller look impatient, and a slower sibling got the blame. A request that answered by itself was not cut short.

## Tests whose expectations changed

| Scene | Was | Is | Why |
| --- | --- | --- | --- |
| A callee fails every call, harmlessly | Calm | Named | A green page was the fault. Half its calls still keep the all-clear |
| A proxy fails, beside a service that only makes calls | That service, hedged | The proxy, hedged | It may be any worker |
| Stalls of 200 ms at a caller's only callee | The caller's network, hedged | The callee, hedged | A slow statement leaves the same records, and is commoner |
| Unread answers of a new size | Named, hedged | No all-clear | A healthy release leaves the same records |
| A new route's heavy queries | The database, hedged | No all-clear | So does a harmless job |
| A slow service, while all others take twice as long (two scenes) | Sure | Hedged | So does a starved machine |
| 130 requests stuck in a slow route; a pause of 1 s in every 8 | No all-clear | Named | The evidence is enough |
| A breaker beside usual errors | 605 and 10 failures | 600 and 12 | Those are the true counts |
