# What the agent has not proved

## The problem

A span could state only one of two truths. So each mend chose between a false alarm and a false all-clear: a call that is open across a loss (K731, K815), a FIN that may be a half-close (K401, K402, WB24),
an answer on a connection whose start was not seen (K761, K795, WB23).

And bytes that gave no span left no mark unless a parser said so. SQL Server's queries vanished after a login in TLS (K911), and a JDBC driver's short first write hid all its calls (K912). Their callers were surely blamed.

## Options

| Option | Result |
| --- | --- |
| A detector for each trigger | What there was. Each new protocol found the next hole |
| No outcome where the pairing is in doubt | Built once for AMQP: [1,362 of 1,900 good sends lost theirs](bugs/K761-confirmations-on-an-old-channel.md) |
| **Keep the likelier reading, and say that it is unproven** | Sums hold, and blame names nobody surely by such spans |

Two rules stand outside the parsers. `pairing.rs` holds a connection out of step until its opening, an id or a pause proves it. `conversation/audit.rs` marks each answered turn that no span covers.
It goes only by the calls that were begun and the bytes that were passed over, so a parser's mistake cannot hide traffic.

## Measured

`tests/files/conversations.rs` draws pushes, acknowledgements, one-way messages, split headers, bytes that look like TLS, and starts in mid-stream. On fresh seeds:

| `REQPATH_SEEDS` | Calls | With a true span | Also proven | With no span, doubt or mark | False, proven and unmarked | Early pushes |
| --- | --- | --- | --- | --- | --- | --- |
| 3000000..3020000, with the six that once failed, twice | 864,947 | 83.0% | 68.1% | 0 | 0 | 13,366 |

Plain turns on a new connection gave no doubt and no mark in 4,000 fresh seeds. Nor do the real clients and servers of `.ci/checks/agent` and `backends`, which ask for that.

## What failed

- The generator found marks that came after their calls, two rate limits that left gaps between them, and last acknowledgements that passed for hangs.
- A message of up to 8 bytes straight after an answer was always doubted, as MQTT's acknowledgements are such. Real SMTP behind `STARTTLS` then had two of six calls unproven: `DATA` and `QUIT`.
  A connection that opened as SMTP, MySQL or PostgreSQL is now taken to be led by its client, until its server is seen to push.
- The generator held every span to the watermarks, and seed 900177 failed that. A first request is known only by its answer, so one of over a second comes late, as it always has.
  Listing it would make a hang of every line of a log, and a mark in its place would take the slow calls of clients that connect for each. The generator now excuses such a span, at the start and after a likeness to TLS.
- The first 4,000 fresh seeds passed, and 2 of the next 12,000 did not. In one, a last acknowledgement was a proven hang once its client had led again. It is now doubted while its server is known to push.
  In the other a push ended a likeness to TLS, and the next reader had not seen the silence before it. Noting only such a push still failed 4 of 20,000 seeds, where the push came earlier.
  The conversation now remembers any broken silence, and tells each new reader.

## Early pushes

Those were false and proven, and the generator excused them. Until a server first breaks a silence after its own bytes, a push is the same packets as an answer's rest. After a message that awaits no answer, it is the same as an answer.
So no rule can both prove every plain call of a new connection and doubt every push: the two generators draw some identical beginnings.

| Option | Result |
| --- | --- |
| Doubt every call of an unread protocol | Not built. Nobody could be surely named behind one |
| Doubt only an answer that pauses, and allow its end 6 ms of error | Not built. It needs a looser judge, and misses a push that follows a one-way message |
| **Doubt what a push could have made, until 32 plain turns** (`plain_turns.rs`) | No false span in 10,000 fresh seeds, with no excuse |

A push can make only two shapes: an answer in parts, and a short request straight after an answer. The count is kept for each server, so that clients which connect for each call are proved too. A pause within either end's turn starts a count of the connection's own.
HTTP, SMTP, MySQL, PostgreSQL and TDS are exempt if their opening was seen.

| Proven calls, of 61 exchanges with a server never seen before | Before | After |
| --- | --- | --- |
| All habits: seeds 4000000..4010000 | 68.1% (other seeds) | 38.5% |
| Plain turns | 100% | 80.9%, and all after the first 32 or so |
| Plain turns, with a server that has shown itself | 100% | 100% |

The floor of the first fell from 60 to 35%. An unproven span keeps its trace complete, so the price is only in verdicts, which are hedged.

## What a proof could win back

Of the 19 points, about 8 were answers of several packets, and 11 short requests that came soon after an answer.

| Option | Result |
| --- | --- |
| An answer is whole if all its packets but the last are full | Not built. An answer can end on a packet's end, and by estimate the generator would find a push behind one in 10,000 to 20,000 seeds |
| Learn where each server's messages state their length | Not built. It would prove a header and a body in two writes, but it is a guess at a protocol, and takes turns to learn |
| Doubt only requests within 2 ms of an answer | Not built. It fits the generator's 0.2 ms, and proves nothing |
| A full packet without PSH is followed by more of its write | Built (`0dde459f`), and taken back. TLS records in one packet count alike, and a write that waits for its window no longer passes for a sign of pushes |

For that the tests' packets got PSH on each write's last packet.

| Proven calls, of 61 exchanges with a server never seen before | Without it | With it |
| --- | --- | --- |
| Plain turns; with it: seeds 8005000..8020000 | 80.9% | 89.1% |
| All habits; with it: seeds 8000000..8020000, with no false span and no silent call in 863,591 | 38.6% | 43.7% |

**It is no proof.** Linux clears PSH when it adds a write to bytes that have yet to leave. A second reader gave the case: an answer of 20 kB waits for its window, and a push of 30 kB is written 1 ms later.
The span then ends a round trip late, with a proven end. The generator never merges writes, so it could not see that. Eight points of doubt are cheaper than a wrong claim.

**The other 11% can never be proven,** since these two conversations leave the same packets:

| At | Packet | A client that makes two calls | A client that closes a cursor, of a server that pushes |
| --- | --- | --- | --- |
| 0 ms | Client, 400 bytes | A request | A request |
| 4.0 ms | Server, 900 bytes | Its answer | Its answer |
| 4.2 ms | Client, 64 bytes | The next request | A message that awaits no answer |
| 9.0 ms | Server, 300 bytes | Its answer | A push |

A span from 4.2 to 9.0 ms is true in the first and false in the second, and must leave the host before later turns can tell. So "nothing is unproven on a new connection" cannot hold for an unread protocol beside "no false span is proven".

Among 48,000 plain conversations, three had a doubt of another kind. In two, requests of like sizes followed answers closely, several in a row, as acknowledgements do. In one, a request's second packet seems to have matched another protocol by chance, which left a mark.

## The shop's complete traces

One run each had given 99.8% for `0bafb08d` and 99.3% for `297947ff`. I expected a new mark to be the cause, and found none. `healthy` then ran ten times on each build in turn, with probes and seeds 4401 to 4410, on a machine with a load of three to eight for each core.

| | `0bafb08d` | `0bbdc486` |
| --- | --- | --- |
| Complete, of about 3,000 traces a run | 99.48% (99.36 to 99.65) | 99.37% (98.93 to 99.65) |
| Incomplete in all runs | 162 | 195 |
| Of those, the balancer's first health checks | 41 | 44 |
| Logins of workers that start after their agent | 33 | 38 |
| Other calls that say `parent_not_found` | 45 | 66 |
| First calls of HTTP/2 in TLS or of HTTPS, which say `caller_missing` | 30 | 30 |
| Requests with no end, mostly as the agents were stopped | 13 | 17 |
| Between the first 5 s and the last one | 6 | 3 |

So the share measures a run's first seconds, and one run's spread is as large as the fall was. The means differ by 0.11 points, with a standard error of 0.06.
If any of that is real, it is in the matcher's first requests, before probes are attached: `checkout` lost 13 calls in four runs, and none with `0bafb08d`. That was not traced further.

## One-way messages (K914)

`crates/cli/tests/one_way.rs` draws a service that sends them on an old unread connection, and goes from its packets to its traces. A first draft without TLS found requests that were sure without their call in 14 of 100 services, up to 110 of 119 in one. I had expected one cause.

| Cause | Mend |
| --- | --- |
| With a pause under 5 ms the message began the next call, which so began before its request | Such a call is unproven from a pause of 0.1 ms. If it lies in no request, those that it ends in are unsure (`link/early_starts.rs`) |
| With a pause over 50 ms the connection never gave a first call, and so none | The request begins anew after one such pause |
| One mark that fell outside every request cleared all methods | Requests near a peer's first three marks are unsure |
| A mark began with the one-way message, outside its request | It begins with the client's next message |
| Calls that were taken back, as TLS turned out to overlap, left no mark | They get one, even if a later one has been given |
| A request had just the size of an HTTP/2 control frame, and left no mark: 1 of 3,000 seeds | It gets one with no wait, if more than a control frame answers it and nothing else has been asked for a second |
| A connection became unreadable after rare marks had taught a low rate: 1 of the next 3,000 | Its first marks with a wait are not held back by those, and count as first marks again |
| A request left before its mark came | A mark stands for two seconds |

Then 3,000 fresh seeds (6000000..6003000) passed. Sure requests in these short runs fell from 47 to 37% over the last mends.

## Kafka's count of records

A batch's 41 records were taken on trust as 41 bytes were in view, but those were its header's. Each now needs 7 bytes beyond that, or 2 if packed. With 1, a line of calls that has just doubled passes the fuzz target's bound.

## What is left

- A first push is still proven if its server has had 32 plain turns, and it comes within 1 ms of an answer or follows a one-way message.
- In an unknown protocol, or TLS whose opening tells nothing, a tiny prompt request or a tight loop of like ones is unproven even on a new connection.
- On a connection that passes for HTTP/2, a call whose request and answer both have just the sizes of control frames cannot be told from a ping, and leaves no mark.
