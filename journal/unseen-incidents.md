# Blame on incidents that it had not seen

## The problem

Blame was developed on recordings of the shop's 32 incidents, so their score says little about the next one. The bar for
new ones was set beforehand: of ten, none wrong and at least eight right, at the first try.

## Method

A model that had not read the blame code, its docs or its journal chose ten incidents, which differ from the others in
kind: bad releases and settings, limits, a certificate, a noisy job, a lossy network and a CPU quota. It had read the
shop and its judge. The culprits were committed first ("Add ten incidents that blame was not developed on").

Each was then staged with the released program, and only the customers' figures were read. One was void: 80 more queries
for each one took the mean page from 29 to 38 ms. It became 250 before any headline was seen.

## The first try

The program of `b46092c`, seed 123516, five stacks at a time on 32 cores with a load average of about 100:
**8 right, 2 unsure, none wrong.** The overview's default period gave the same counts. That meets the bar with no margin.

| Incident | Customers: failed, mean | Grade | Headline |
| --- | --- | --- | --- |
| `checkout-crash-loop` | 5%, 21 ms | right | checkout is where 100% of 66 failures began: it refuses connections at 198.18.0.7:8080 |
| `catalog-query-storm` | 22%, 724 ms | right | catalog is where 100% of 182 failures began: it does not answer in time at 198.18.0.4:8080 |
| `edge-rate-limit` | 23%, 20 ms | right | nginx is where 100% of 249 failures began |
| `balancer-connection-limit` | 6%, 139 ms | **unsure** | haproxy is where 100% of 55 failures began: it does not answer in time at 198.18.0.8:8080 |
| `payments-wrong-certificate` | 12%, 21 ms | **unsure** | checkout may be where 100% of 129 failures began, but its calls to fraud cannot be read |
| `database-refuses-logins` | 70%, 1,124 ms | right | postgres is where 100% of 721 failures began |
| `bank-throttles` | 7%, 33 ms | right | bank is where 100% of 81 failures began: it throttles its callers, though its answers cannot be read, and are judged by their sizes |
| `redis-blocked-by-a-job` | 0%, 200 ms | right | redis-server adds 117 ms to the average request |
| `pricing-loses-packets` | 0%, 65 ms | right | pricing adds 33 ms to the average request |
| `orders-throttled` | 0%, 109 ms | right | orders adds 71.4 ms to the average request |

Healthy pages take about 28 ms.

## What it showed

- **A failed TLS handshake did not lead to its server.** The headline named the caller, and pointed at fraud, which was
  healthy. Only its hedge kept it from being wrong, and the hedge was about those calls to fraud.
- **The balancer and search's sidecar are both `haproxy`.** The address in the headline is the balancer's, but the judge
  goes by the name.
- **A right headline said something untrue.** The bank answers in plain HTTP. It is payments whose answers cannot be read.
- The query storm was meant to slow pages, and in the scored run it overloaded the catalog, which may be easier to name.
  Two later runs, not counted, with 150 and 200 more queries, had no failures. Both said that the catalog adds the time.

## Limits

Ten is a small sample: eight right fits a true rate of 44% to 97% (95% interval). All ran on the stack that blame was
developed on. These ten are now on the scoreboard, so the next such trial needs new ones. Kinds not yet tried: a 200 with
a bad body, a leak of pooled connections, exhausted file descriptors, one stuck worker among several, and added network delay.

## Another stack

nginx, PHP-FPM by FastCGI, memcached, a Go reverse proxy, two Java services with HikariCP, MariaDB, and a Go service that batches its
calls to a model. None of these but nginx had been tried. The incidents were chosen by a model that knew blame's code, so they test the
stack more than the kinds. The harness was throwaway code on the shop's sandbox.

At the first try all 19 headlines named the right process, one with a hedge, and two healthy runs accused nobody. The incidents were
kills, freezes, errors and slowness at each tier, a table lock, a leak of pooled connections, pauses, exhausted file descriptors and packet loss.
Three things were untrue, and were mended:

- PHP-FPM was named `master`, for the word of its title that stood where a script would.
- A frozen model had "trouble on its network". Its requests had not ended, so it seemed to add no time.
- The JVMs' cold start, 3 s for a hundred requests, counted as usual time. So the default period gave an all-clear during the packet loss.

Twenty more runs varied the stack: PHP-FPM behind a Unix socket, MariaDB asked for TLS or left with no agent, and virtual IPs. Of 18
incidents 15 were right, one was unsure, and **two were wrong**. Reading the traces back from files then showed a third fault.

| Fault | Mend |
| --- | --- |
| With PHP behind a Unix socket, nginx was named for its errors and its slowness, with confidence. Only an entry with no calls at all had been doubted | A well-known proxy that is not seen to pass the troubled method on is never sure. A service that makes calls and has no requests is named in its place, with a hedge |
| A slow database filled PHP's backlog. The gateway between had about as large a part, since neither of its two callees took half the time | Callees that together take 70% lead on to the slowest |
| From a file, a service with three calls open when the recording ended "did not answer in time". The shop's recordings stop their traffic first, which hid this | Spans with no end count only beyond the usual number open at once |

On the stored traces of both sets, all 37 now name the right process, five with a hedge. The Java driver's calls stayed readable
in the runs that asked for TLS, so those say nothing about an encrypted database.
