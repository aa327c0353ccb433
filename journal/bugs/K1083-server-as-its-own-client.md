# K1083: a server is recorded as its own client

**Found by** two independent testers (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| In a capture file, all 20 deliveries to an older subscriber were sends by its broker | The first reading took the port of every server span for a listener's, and a consumer's work is such a span | Work on a message names no listener |
| One `psql` from another namespace gave the call `postgres → unknown`, which hedged the next pages | Only the server's end of the Unix socket was seen, and the ports decided which end it was | [The host is asked](K1082-old-pools-read-backwards.md) |

**Test** of the first: `a_subscriber_does_not_listen_though_it_serves_messages`.
