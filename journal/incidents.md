# When a verdict becomes a page

## The problem

The overview could name a culprit, but only to someone who was looking. A page must come within 30 s of the first failures, once, never in a healthy run, and also if the node that would send it dies.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who judges | The leader, with the overview's own verdict | Thresholds on the counters are what the burn-rate rules do, and they name every service on the path. Every node judging would cost as many times more |
| How long to wait | Sure failures of users' requests: two looks. Anything else must [go on](#slowness-and-a-second-incident) | Two looks for all. A hiccup stays in a 22 s window for eleven looks, so seeing it twice says nothing |
| What an incident is held against | The time before it began, for as long as it lasts | The overview's usual baseline is the time just before the period. After two minutes a lasting fault is then normal, and the incident would end by itself |
| Few requests | A second look, two minutes long. While nothing is seen, an incident's window grows | One long window would keep an incident open for that long after its end |
| Where receivers are set | In the catalog, by an order | In each node's file, a leader with an older file would page nobody |
| Exactly once | Record after sending, and give a key | Recording first loses the notice if the leader dies between the two. Alertmanager takes a repeat as one anyway |
| Slow traces | Thinning spares the rows that an incident's bounds select | A flag at sealing: the first seconds are sealed before the incident is known |

## Results

The example shop with real servers and live agents without probes, seed 5, one run each, in a build without LTO at a load average of 50 to 86 on 32 cores. Times are from the onset to the declaration; a notice follows within 250 ms.

| Run | Declared after | Culprit |
| --- | --- | --- |
| `redis-killed` | 4.0 s | Right |
| `bank-errors` | 5.3 s | Right |
| `pricing-killed` | 5.7 s | Right |
| `slow-database`, `catalog-errors` | 7.0 s | Right |
| `pricing-hung` | 7.3 s | Right |
| The six `healthy` runs, 70 s each | Never | |

All six incidents made requests fail. One that only slows them then took 22 s longer, and was not timed exactly: on `production`, a slowdown of 20 s gave no incident, and a longer one had been declared when we looked after 42 s. Seven healthy minutes say little about false pages in a week.

On `production` at 10,000 spans a second, the threads that judge and count took 6.1 s of the nodes' 97 s of CPU in 80 s. It has not been measured at the peak.

## What went wrong

- On the first run in Kubernetes, a healthy cluster got an incident within 30 s: "kube-apiserver is why 48 calls did not succeed". The guess was that watches or health checks counted as failed.
  The export of a healthy run had no failed span at all. It had 54 calls named `TLS`, most in the first 4 s, with requests of 35 or 48 bytes: one or two of HTTP/2's window updates, on connections older than the agent.
  Each was "answered" by the watch's next event, and the last stayed open for 12 to 30 s. A callee that holds calls and has stopped answering is how a frozen broker is known. The incident itself did not recur in that run, so this cause is inferred.
  Such a record after unasked data is now no request, and unread calls must have been answered steadily before their end accuses anyone.

## Slowness, and a second incident

Slowness waited 22 s so that a hiccup would leave the window. Working out which hiccups passed that wait showed that it tests one thing: whether a step that began after the first sight is hot too. The verdict says so at once.
Asking that, with 4 s more, tells of a slowdown after 10.6 to 18.8 s in the simulation, for ten onsets a second apart. None of five slowdowns of 5 s is told.

| Whether a second culprit is an echo | Outcome |
| --- | --- |
| Its onset is later than the first incident | On paper: the steps slide, so after three minutes every onset is |
| The leader remembers who was accused at first | On paper: a new leader would take a fault that began during the election for an echo |
| Ask again for the verdict on the first incident's opening period | **Chosen.** The traces are the memory |

A second incident at first had to go on as slowness must. With 1.5 failures a second it then took 44 s, as each new window began with too few to accuse anyone. By the quick way it takes 26 s.

The leader's tasks now run in the simulation where a scenario asks. In 21 runs with the leader killed, paused, deaf, mute, cut off or lost, or all nodes restarted, each notice came once. A leader that is struck as it sends leaves a repeat with the same key.
They are off in the drawn seeds, which would take longer and have no judge of notices.

## Slow traces crowded out failed ones

An old script, which lowers the budget to two thirds of what is stored, found all 216 failed traces deleted. `f070e7d` keeps them all. The incident began with the cluster, so nothing was usual and every trace was slow.
Thinning then freed nothing, the thinned segments passed half the budget, and the oldest were dropped whole. A long slowdown would do the same to any cluster. No test had put incidents and the budget together.

| Option | Verdict |
| --- | --- |
| Spare nothing while over the budget | A cluster that lives at its budget would never keep a slow trace, and those kept earlier would still crowd |
| Spare only the slowest 2% | It loses traces for which there is room |
| The table notes which segments hold slow traces, and those are thinned again before any is dropped | Chosen. It costs a second rewrite of those segments, and only when room is short |

Another old script asks that no trace without a failure outlives `all`. Its workload has an incident, so it now fails by design: a slow trace was 88 s old where 52 are allowed. With the incident left out the oldest is 53 s, which is within its slack.

Four recordings of the real shop, replayed into a cluster, each gave just one incident. One of them, a wrong port with a hedged verdict, had given none live.

## Closing one by hand

An incident is held against the time before it, so a slower release stayed one for good, and nearly all its traces counted as slow. An order now ends it.
Ending it was not enough for a young one: the usual baseline still lay before the slowdown, and the next look would declare it again. So a closed charge is passed over until its harm has filled the longest look's baseline.
That follows from the list of incidents, so a new leader agrees. Ending it by itself after an hour was the other option, and would tell on-call that a fault is over when it is not.

## Not solved

- Faults that begin together are one incident, and the lesser is only in the verdict's "Besides".
- While another goes on there is no all-clear, so an incident ends a minute late, as "no longer seen".
- Losing sight pages nobody here; `deploy/alerts.yml` does that.
