# Reading inside TLS

## The problem

A call in TLS had times and sizes, but no name and no outcome, and HTTP/2 in TLS gave only marks. A study had shown that uprobes can copy the plain text.
It left open how that text meets the packets. It also found that the two ends seldom agree on a sequence number, for 148 to 459 of 2,000 HTTP/2 calls,
so it proposed a join key, and the span got a field for one.

## One reading, laid over the records

| Option | Verdict |
| --- | --- |
| Read the plain text as a connection of its own, with a join key | An unread end cannot make that key, which needs a request's ordinal. Spans would have the process's times, and a frozen server none. The packets' own spans must be suppressed |
| Read both, and let a named call cancel its opaque twin | The guesses about tickets and turns stay in force, and a pipeline makes opaque calls that have no twin |
| Take the keys, and decrypt | Cheapest for the service, but it never reads an old connection, and puts keys in the agent |
| **Find each piece of plain text's record, and give it to the parser in that record's place** | Chosen |

Only the last was built. A byte's number is its record's plus its offset in that. Both ends get the same, as does an unread end for a request's first byte.
So **the join key was needless, and is deleted.** The study's numbers had differed because it asked the socket, and a library reads ahead.
Observed parents needed one field, the end of the response's record. One probed end names both spans of a host.

A record is found by its size and by where the socket stood. The parser gets all bytes in order whether or not that works, so a mistake costs a join and never a name.
Each read forgets the records that were whole at the read before. Without that, equal requests could stay one record off for ever.

A server that is slow to read gets a span named `TLS` after 250 ms, whose id the named call inherits. Waiting for the text would have hidden a frozen server.

## Whose socket

| Option | Verdict |
| --- | --- |
| The socket that the thread writes next, as in the study | uvloop writes at the end of its round |
| The socket that the thread read last | httpx decrypts in a later task, and with equal messages no size tells them apart |
| Offsets into OpenSSL's structures | They differ by version, and a memory BIO has no socket |
| **The socket that sends the bytes which the object gave to `BIO_write`** | Chosen. Exact, for one more uprobe on each write. An old connection's first call stays unnamed |

The first two were ruled out on paper. Go's `tls.Conn` leads to its descriptor.

## What went wrong

- **Removing uprobes.** As perf events, Node's eleven took 3.2 s to remove on a loaded machine, one by one. A host with hundreds of PostgreSQL processes would have taken minutes to stop its agent.
  With one program for all entries and one for all returns, each on a multi-link, it took 0.39 s, and processes go side by side.
- **The place of a uprobe.** The first rule for finding the function behind `SSL_write` fitted OpenSSL 3.0. In Node 24's library that function has a fifth argument, so the uprobe fell back to an
  instruction that is single-stepped, and a request cost 22 µs more. The wrapper is now decoded.
- **64 KiB of a write** was too little. Node writes a whole response at once, and with any byte missing HTTP/2 loses its table of headers: 22 of 24 later 503s had no status. It is now 1 MiB.
- **A response of which only the size was known** left HTTP/1 one answer behind for good. The seeded test of losses found it. It held for Unix sockets too, so the fix is in the framer.
- **Lost packets whose plain text had come.** Those writes were laid over later records of the same size, for good, and calls got each other's outcomes. The socket's place bounds a write only from below.
  The live check showed it, in its second run. Such text now counts as missed too.
- **A flag for "this hole has been told"** hid a second hole. It is now a count of bytes.

## asyncio's wrong parents

aiohttp on uvloop got 0 to 5 wrong parents of 600, and once 24. TLS only bunches new connections' first requests. There were three causes.

| Cause | Change | Runs with a wrong parent |
| --- | --- | --- |
| | | 8 of 15 |
| A listener that is older than the uprobes passed for one connection's task until two had answered. That fits the 24 | Such a task tops no branch until it has itself read or answered | 2 of 6 |
| The rule for uvicorn passes on aiohttp while rounds have one request. With two, the first task went to the last read | It notices that a request's read made no task | 3 of 15 |
| A connection's task is made as its first request is read, which looked like uvicorn again | A maker's own open request comes before the last read | 0 of 25 |

I also suspected `Context.copy`, which has no uprobe, so that a copy can pass for a dead task at its address. The events that I read did not show it.

## BoringSSL and rustls

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Stripped BoringSSL's functions | The reasons that each gives to the error queue, and whom it calls. They fitted grpcio 1.60 and 1.86, Android's copy and Envoy 1.40 | Line numbers and byte patterns change with each build |
| Whether a place is an entry | The table for unwinding says that the return address is on top | A return probe on a part that the compiler moved away would overwrite a local |
| Where in rustls | Its ciphers, which are called through tables | `PlaintextSink::write` may be inlined, and its object moves after the handshake |
| Its structures | A slice is known by its values: it follows its record's header, or lies inside that record | Fixed offsets. One is left, for the message that is sealed |
| A new cipher's socket | Its text waits in the agent until a write shows its first record | The thread's last read is wrong after an acceptor has waited |

Taking any address and length for the sealed record read TLS 1.2 but not 1.3, so the capacity before them must fit too.
One run by hand gave the right name and status to every call through Envoy, and through rustls on aws-lc built by Rust 1.97 with the other mangling. CI has grpcio, and rustls on ring.
[The cost](probe-cost.md) has its own entry.

## Guesses

None could be deleted. Capture files, hosts without uprobes and Java still need every one. On a connection that is read, none is in force after its first request.

## A mark on a hello

In one of seven runs of the check, Go's server had a stray `unreadable` mark on a connection from grpcio. With 150 new connections it showed once more: 1,643 bytes and 3 ms before the first request, so on the hello.
grpcio offers only `h2`, which made the connection unreadable at once. The server had not read the hello yet, so its socket was not known to be a probed process's. A hello holds no call, so it no longer gives a mark.
Plain repetition could not show that: 600 connections had no mark on either build. Stopping both programs at random for up to 120 ms did. A build before the change gave 18 marks in 123 connections, and one after it none in 139.

## A mark on Java's upload

The same stops gave an unread Java client 6 marks in 76 uploads. Java cuts each 16 KiB of a body into a full record and one of 55 bytes, and a pause of 50 ms after a short record may end a message that gets no answer.
It offers no ALPN, so nothing on its connection rules that out. Other connections to the same server do. With that knowledge 88 uploads had no mark. Allowing the mark in the check was the other option.

## A burst

Of 40 sightings of 100 gRPC calls with 4.4 MB each way, one had only 66 calls, and no mark. Two limits lay under that size; I did not find out which it had met.
A direction kept 2 MiB of text that was ahead of its packets, and the probes copied no long text while 4 MiB waited in their ring.
Waiting text now shares the connections' 40 MiB, and is the first to go when that is full. The ring has 12 MiB for it, at 16 MiB more of resident memory, since it is mapped twice.
Streams that are lost all the same now leave a mark. Before, they passed for the rest of an open request.

## Not solved

- **Stripped rustls,** and its versions other than 0.23. A compiler that orders `OutboundPlainMessage` otherwise would leave its writes unread, though the status says that it is read.
- **A server of HTTP/2 that is kept from reading for 250 ms** gives a mark, as a frozen one must. A machine that starved it so would fail the check.
- **HTTP/2 with one end unread** has one span. The unread end would have to take spans from its peer.
- **Old HTTP/2 connections** lack their table of headers, as they do in the clear. A gRPC call that succeeds there has no outcome.
- **A login** is one call where it is read, and one for each turn where it is not, so its later turns join nothing.
- **A server of TLS 1.3 that refuses its client's certificate** after a read client has sent its request gives that named call, failed as `closed`, and no `handshake`.
- **A library that is loaded after a process was probed** is not read, though the status says that the process is. Its calls are `TLS` spans or marks. A review asked for proof of that, which showed that HTTP/2 with all its calls in its first 250 ms had no mark. It now has.
- **`reqpath score`** calls a span that has taken the other end's name altered.
- Arm64, kernels before 6.10 and the kernel's own TLS are untested.
