# K1064: new rules miss known statements and open HTTP/2 connections

**Found by** an independent tester (a model), with live agents.

**How it showed.** After `rules undo`, 10 of 10 queries still left with a revealed word in clear. A header that `[ids]` had gained or lost kept its old meaning on Node's kept connections.

**Cause.** Three places kept what the rules had decided: the cache of statements, each connection's prepared statements, and HPACK's table, which kept a header's meaning and not its name.

**Fix.** Parsers now keep only what does not depend on the rules. A statement is kept as a template, with no literals and its identifiers in clear, and HPACK keeps the name. Each call asks `Names` or the rules again.
The one cache of decisions is in `Names`, and new rules drop it. `Prepared` cannot hold a finished name.

Dropping the prepared statements at a change was the other option. Their calls would have been `EXECUTE` until each client reconnected, which for a pool is days.

**Cost.** A template takes up to a few kB, where a finished statement took 16 bytes. Connections share them. Beyond 16 MiB of prepared ones, new statements have a name and no shape.
A call that is open during a change keeps the name that it began with.

**Tests.** `new_rules_reach_known_and_prepared_statements` and `new_rules_reach_the_headers_in_the_table`.

**The fix's tester** (a model) found a regression. The cache was emptied at 4 MiB though connections still held its templates, so each got copies, which counted toward the connections' limit.
With 6,000 statements, 20 of 80 connections were evicted. The cache now keeps what is held, and connections are not charged: `connections_share_the_templates_of_thousands_of_prepared_statements`.
It also found that HPACK's table now kept every value of up to 256 bytes, in case a rule made it an id, which got 1,500 connections evicted. Values of 80 bytes or more are again kept only if they are ids when they come: `long_values_that_are_no_ids_are_not_kept`.
