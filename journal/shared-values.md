# Comparing values on the host

## The problem

On a stack of real frameworks, 76% of Express's wrong links, and over 99% of grpcio's and HAProxy's, had an id in a
path, key or parameter that was in exactly one open request. The matcher cannot see those, and no payload may leave
the host. Hashes may not either: a hash of a small id is the id.

## The design

The parsers hash the values in each message's first 2 KiB. Text and binary integers give the same hash, and so do the two
forms of a UUID. No schema is needed: protobuf is walked by its wire types, a PostgreSQL field is a number if it has
such a length and is not text, and a MySQL statement has the number of parameters with which its packet adds up.

One fixed table maps a value to up to three holders. A call's values vote, weighted by their length, so that a session
id can break a tie between two requests for one product. A reply belongs to the request that its call pointed to,
which is how a chain of calls stays unambiguous and how its values expire exactly.

## What each rule earns

Made-up traffic, harder than the real stack's: small Zipf ids, a constant key header, replies that hold a stock count
and three more ids. Each request takes about 170 ms and makes four calls. Figures are the percent of calls with a
right / wrong `shares`, with 1,000 ids; one seed.

| | Id from the request, 100/s | Only constants, 100/s | Background call, 5/s | Id from elsewhere, 100/s |
| --- | --- | --- | --- | --- |
| Both rules; unclaimed replies held 2 s | 22 / 0 | 0 / 0 | 0 / 0 | 0 / 9.3 |
| Without ignoring hot values | 12 / 0.6 | 0 / 1.2 | 0 / **41.7** | 0 / 4.9 |
| Without ignoring stray values | 22 / 0 | 0 / **49.1** | 0 / 0 | 0 / 9.5 |
| Replies held 0.3 s | 35 / 0 | 0 / 0 | 0 / 0 | 0 / 4.9 |
| **Replies held twice the mean request** | 35 / 0 | 0 / 0 | 0 / 0 | 0 / 5.9 |

The first column is 60 at 5 requests a second, 15 at 1,000, and 63 and 49 with 100,000 ids at 100 and 1,000. The rest
are ties, hot ids or single digits. A fixed 0.3 s would lose the chains of slow services, hence the last row.

The last column cannot be mended here. A call whose id came from somewhere unseen matches another request by chance.
Such a kind of call is almost never right, so the matcher has to learn its trust for each kind.

## On the real stack

`examples/shop/run.py links`, judged against its truth, on a busy machine. Percent of calls with a right `shares`:

| | 17 at once | 486 at once | 883 at once | Calls that hold such a value |
| --- | --- | --- | --- | --- |
| Express | 85.6 | 81.0 | 79.0 | 86 |
| nginx | 100 | 99.5 | 98.7 | 100 |
| HAProxy | 99.8 | 95.4 | 94.4 | 100 |
| grpcio | 99.9 | 99.5 | 99.6 | 100 |
| Flask, a query for each row | 99.7 | 99.9 | 99.5 | 100 |
| PgBouncer | 99.8 | 99.9 | 99.9 | 100 |
| Fastify | 100 | 99.5 | 99.6 | 100 |

Five were wrong in four runs, of over 400,000. All were in FastAPI while its workers were still taken for two instances.

## Cost

The worst case is a proxy at 10,000 requests a second whose every reply lists 50 new ids. The floor is about 2 µs for
each reply to look at 2 KiB, and a few overlapped cache misses.

| | µs a span | MiB |
| --- | --- | --- |
| First version ("Notice rare values that a call shares with its request", 5aec4e1) | 12.4 | 79 |
| All of a message's buckets loaded first, and one pass over each token (b56cf8f) | 8.0 | 77 |

A profile showed the two causes as about equal; they were not timed apart. An instance that only serves or only calls is
not searched, so Redis at 1.8 million calls a second still costs 0.5 µs a span.
