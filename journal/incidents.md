# When a verdict becomes a page

## The problem

The overview could name a culprit, but only to someone who was looking. A page must come within 30 s of the first failures, once, never in a healthy run, and also if the node that would send it dies.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who judges | The leader, with the overview's own verdict | Thresholds on the counters are what the burn-rate rules do, and they name every service on the path. Every node judging would cost as many times more |
| How long to wait | Sure failures of users' requests: two looks. Anything else must outlast the period that is judged | Two looks for all. A hiccup stays in a 22 s window for eleven looks, so seeing it twice says nothing |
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

All six incidents made requests fail. One that only slows them takes 22 s longer by design, and was not timed exactly: on `production`, a slowdown of 20 s gave no incident, and a longer one had been declared when we looked after 42 s. Seven healthy minutes say little about false pages in a week.

On `production` at 10,000 spans a second, the threads that judge and count took 6.1 s of the nodes' 97 s of CPU in 80 s. It has not been measured at the peak.

## What went wrong

- On the first run in Kubernetes, a healthy cluster got an incident within 30 s: "kube-apiserver is why 48 calls did not succeed". No user's request had failed. The quick way now needs one that has. Why those calls counted as failed was not found, and later runs did not show it.

## Not solved

- There is one incident at a time. A second, smaller fault is only in the verdict's "Besides".
- A slowdown that is there to stay, as after a release, stays an incident. Nobody can close one by hand.
- Losing sight pages nobody here; `deploy/alerts.yml` does that.
