# What is not read claims nothing

## The problem

Five faults had one shape. The parser made one decision from little evidence, never looked at it again, and left no sign when it stopped reading.
With MySQL's default driver 99% of requests lacked a call, most of them in sure traces.

## A message that gets no answer

In TLS, MySQL's close of a statement looked like the first part of the next request, so that call began before its own parent.

| Option | Verdict |
| --- | --- |
| Cut a turn at any pause | Breaks a head and a body that Nagle's algorithm holds 40 ms apart |
| Give such a connection up | Honest, but it is the default of a common driver, and every trace through it would be unsure |
| Start the call at its last part | It always fits its parent. But the unanswered message has been listed as an open call by then, and a listed call must end |
| **Keep a message of a size that is known to go unanswered out of reports for 100 ms** | Chosen. Nine bytes is known beforehand. Other sizes are learned for each connection, and the first time leaves a mark |

The first plan gave the later call its own sequence number. But the two hosts see different pauses, so one may have learned a size and the other not, and
every later call would fail to join. The call keeps the number of its turn's first byte, on which they cannot differ. The price of hiding is up to 100 ms of
the host's watermark. A goodbye's size is hidden in the same way, for 250 ms, but becomes a call when that is over: MySQL's ping has the same size, and a ping
to a frozen server must show.

## A chance match

Checking the length of MySQL's greeting would mend one match. Any recogniser can be wrong, so a parser now has to prove itself with two calls.
Until then, three turns of one end that it cannot frame drop it, with a mark. Openings are not looked for once a connection's real opening has been seen.

At first a turn that stopped inside a message counted too. That lost whole connections whose ends speak at once: 100 gRPC calls of 4.4 MB in all, on a new connection,
went unread in 33 of 80 sightings. The guesses were a full ring and reordered packets. Both were wrong: no packet was dropped, and each such connection had at most one call before its `TCP` spans.
An echoed upload in HTTP/1 and a pipeline in Redis were open to the same.

| Option, all but the last on paper | Verdict |
| --- | --- |
| Trust HTTP/2's preface | Mends one protocol, and only from a connection's start |
| A turn ends only with a pause, or with a packet that has not crossed the other end's | On loopback nothing crosses, and a chance match may take turns as fast |
| Excuse a message whose head the parser has checked | Chosen. Only MySQL takes any bytes for a head, and its ends do take turns |

Then 240 of 240 were read whole. [One more of the 80](inside-tls.md#a-burst) had another cause.

The same check once had FastCGI's end 11 µs from tshark's. That came again in 1 call of 2,000, and in none of them once tshark was told to reassemble segments that come out of order, as the agent does.

## Marks

`Handover::Ignore` was both "no calls follow" and "I cannot read on". It is now only a replica's stream. A WebSocket, `MONITOR`, noise that takes turns and a
request that cannot be framed leave marks.

## A query of nobody's

Without probes a resolver's socket is gone before the agent looks, and its request's trace lacked the query but passed as complete. The agent now declares a loss for every instance that had a request open just then.
It cannot narrow that down, so a busy host with several programs and a query for each call may have nearly all traces incomplete. That share is not measured, and only a unit test covers the change.

## A failed handshake

It is a call of the client, so that it is linked under the request that it failed. TLS 1.3 hides the alert's code but not its sender, and a client that breaks
off after the server's flight has nearly always refused the certificate. A server refuses a client's certificate only after the Finished, with a record of an alert's size and a close.

## Two truths with the same evidence

These are limits. The first four end where [the plain text is read](inside-tls.md).

| Entry | One truth | The other |
| --- | --- | --- |
| Row 131 | On an old TLS connection, each request is answered after the next was sent | Each is answered at once, and the capture began just before a request in two parts |
| Row 132, tickets | A ticket, and 1.5 s later the response. Or a response of a ticket's size | A response in two parts. Or a ticket, and a response to two requests |
| Row 132, Java | Certificate, proof and Finished in three packets, then a request | A flight in one record, then a request in three |
| Row 138, first time | A request of two bytes, which is answered, and nothing more | An alert, which Java's server answers with a record of any size |
| Row 130 | The only user of a site is `walrus`, whom 49 people visit | The site has a route `/walrus` |
| Row 134 | A person's name is posted with gRPC's content type and a gRPC message | A method of that name is called on a server that lacks it |

Their `known_issue_` tests stay, to show if a change decides one of them the other way.
