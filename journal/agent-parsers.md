# Reading protocols as an observer

## The problem

An endpoint's parser sees every byte from the start. An observer joins midway, loses packets, gets them cut by a snap
length, and must keep no user data, all in a few microseconds a call.

## Heads only

Each protocol says, from the start of a unit, how long that unit is; one framer skips the rest by count. So bodies are
never copied, a hole inside one costs nothing, and there is little that could leak. Client libraries' parsers were not
tried, since they need whole messages and fail on the first gap. `httparse` reads HTTP heads, and HPACK is our own
because entries from before the join must be passed over, not refused.

A reply whose request was missed would shift every later pair. TCP gives a check: a server cannot answer bytes that it
has not acknowledged. It applies only after a join or a loss. It cannot catch a reply in a pipeline that was already
deep at the join, which heals when the pipeline runs empty.

## Wrong guesses

| Guess | What showed it wrong | Now |
| --- | --- | --- |
| Name a Redis call by its first word, up to 512 names (07f9f82) | A reply that is an array has the same bytes as a command. Writing the test showed that a capture opening with one would swap the roles, and make a stored value a name | A fixed list, and only an upper-case command decides the roles (f2e78f3) |
| HTTP/2 inside TLS 1.3 shows by its small control frames | Against curl and nginx, one of two runs had a false turn before the first such frame | The 24-byte preface counts too, and turns under 10 ms old are taken back (ff5e155). Clients that pack it with other frames can still give a false turn |
| A TLS goodbye is a record of 19 bytes | Found on paper: PostgreSQL and MySQL say goodbye in application data, and Java pads its alerts | A small unanswered turn just before a close is taken back (1f70fce) |
| tshark is the truth | It drops an upload that the client broke off, and reads a `LOAD DATA` file as a command | The check avoids the first and filters the second. In both the agent was right |

## Turns, or noise?

Unknown protocols should give spans from their turns, and random bytes should give none. But random bytes can take
turns. Waiting for several turns would not help, so the test is on content: half of all random bytes have their top bit
set, and few do in text or binary headers. A shortfall of five standard deviations takes 25 bytes of text. 500 random
connections of 20 packets gave no span. The price is that unknown encrypted protocols, such as SSH, give none either.

An opaque response has no visible end, so it ends after 250 ms of quiet, and the watermark waits for that. A longer
wait would follow slow responses better, but it would delay every trace on the host. It was not tuned.

## Route templates

Rules catch numbers and tokens but not `/track/<word>/<word>`, so each place in a tree of paths counts its words with
Misra-Gries counters, in fixed room.

| Tree | 100,000 such paths beside 5 fixed routes at 0.2% each |
| --- | --- |
| One for each port (07f9f82) | 6 names, but `/track/summary` became `/track/{id}`: with a vocabulary of 300, each word is more frequent than it is, so no counter could tell |
| **One for each port and number of segments** (f2e78f3) | 6 names, all 5 routes intact |

A live agent must name a call before it has seen the next, so the first 16 words at a place do reach names. Holding
every word back until it repeats would turn each rare route into `{id}`, and a newcomer's first request with it. A file
is read twice instead, so there only words that stay literal to the end get out.

## A false call from HTTP/2 inside TLS 1.3

The check against real traffic once counted 47 turns for 46 requests. In 128 repeats, 7 HTTP/2 connections each gave one
false call: the server answered the client's opening record, and the client spoke again, before any record small enough to give
HTTP/2 away. A first request of exactly that opening's 64 bytes, from a client that offered HTTP/2, now gives it away, and the
same recording has no false call. That rule (101d349) fitted one client. Eight clients were then recorded against nginx, Node and Go
servers over TLS 1.2 and 1.3, and three against gRPC's server, each connection with three requests (Chromium's with one page):

| client | false calls with that rule | why | now |
| --- | --- | --- | --- |
| curl, Go, Node, grpcio | 0 | | 0 |
| httpx | 169 | it offers `http/1.1` before `h2`, and the offer was searched for as one fixed string | 0 |
| Java | 79 | it pads each record by 16 bytes, so no control frame had a known size | 0 |
| nghttp | 39 | it offers drafts of `h2` as well | 0 |
| Chromium, with 20 ms added to each turn | 5 | a call older than 10 ms could not be taken back | 0 |

So the opening's size is no longer used. The hellos are parsed, which settles TLS 1.2. In TLS 1.3 the size of the server's
first hidden record often names its choice: 15 bytes for `h2` from OpenSSL, Go and Node. Servers that send it together
with their certificate show nothing, so there the first calls are held for 500 ms, by when a control frame has come.
Listing more opening sizes was dropped on paper: a third of all sizes from 33 to 88 bytes are openings, and so are short
HTTP/1 requests. The figures are from recordings made after the rules were written. Their 576 HTTP/1 calls, from clients
that offered `h2` in vain, are all still found.

Reading the code showed the opposite fault too: a 13-byte HTTP/1 body at any time made such a connection count as
multiplexed. Once the handshake or the first turns speak against HTTP/2, only a tiny record that begins a turn counts.

## What is a failure

At 5aeb9ab every gRPC code but 0, every Redis error and every response that its client left was a failure. A cache's
`NOT_FOUND` was then the first failure of 10 in 10 requests that failed for another reason, and each closed event stream
was a failed request.

OpenTelemetry fails a gRPC server span for six codes but a client span for all. Following both would fail every caller
of a routine `NOT_FOUND`, so both sides take the server's rule, as they do for HTTP's 404. For Redis only replies that
the protocol itself uses as signals are exempt. Whether a duplicate key or a `WRONGTYPE` is routine depends on the
application, and is left to the choice of the first failure.

A client that leaves is never the server's failure. For the client it depends on whether it was waiting: silence over
250 ms in a body of known length is a time-out, and in an open-ended stream it is unknown.

Ending a stream's server span when its client leaves was tried, and taken out again. The origin's span then fits its
caller's, but a proxy's call outlasts the proxy's request, and a join that was exact becomes a guess.

## Calls that overlap in an unknown protocol

Turns are false once a protocol such as Dubbo has two calls open. The only sign used to be packets that crossed on the
wire, which hardly happens on a fast network. Now a second small packet from the client that agrees with an unanswered
one in 8 of its first 12 bytes ends the reading. At 2, 10, 50 and 500 calls a second, that left 4, 1, 0 and 0 spans
and none false. Pairing by an echoed id would keep those calls, but needs a guess at each protocol's framing, and was not
built. A pause alone is no sign, since a busy Python client pauses between a head and its body.

The marks of an unreadable connection are client spans too, and a reader of call records that compares them with the
true calls finds 95 to 100% false. So a file gets only the server's marks for such a protocol. A cluster gets both, since
its verdict on the caller needs them.

The overlapped call has to vanish, and only calls under 10 ms old could be taken back. Now any can that no report has
listed yet.

## Replies in a pipeline that is joined midway

The acknowledgement check cannot see commands that the server has received but not answered. Such a shift lasts until
the server has answered all that it has acknowledged, so until then calls get no end and no outcome. Waiting for the whole
pipeline to run empty was dropped on paper: at a busy client some commands are always in flight.

## Checked against real programs

One recording, read by both versions:

| Program | 5aeb9ab | now |
| --- | --- | --- |
| asyncpg, COPY and a cursor | queries of over 200 ms, one failed | all under 1 ms, none failed |
| redis-py, on connecting and with a new script | 4 failures | none |
| A Redis replica | 7 false calls, of up to 1.5 s | none |
| `curl --http2` and Hypercorn | 101, 5 ms | 500, 313 ms |

The example shop then showed two more. Go sends no ticket after the handshake, so two responses of one size passed for
OpenSSL's two tickets and merged two calls; tickets must now be under 250 ms apart. And HTTP/2 in TLS that was older than
the agent gave 261 false turns; tiny records from both ends now give it away.
