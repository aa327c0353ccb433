# Finding a request by an id, with no time given

## The problem

In a trial, an order id, an `X-Request-Id` and a `traceparent` all found nothing. A person who holds one seldom knows its time to the minute, so all that is stored must be searched.
Six hours of the peak are 650,000 segments and 1.9 billion requests, and the target is 100 ms. No value may leave its host.

## The key

Message keys were hashed under a secret derived from the agents' token. That would have lost every stored id at each change of credentials, and an agent without credentials gave no keys at all.

| Case | Options | Chosen, and why |
| --- | --- | --- |
| A new cluster | In the catalog, handed to agents with an acknowledgement; in the credentials | The credentials. The catalog is in every backup, and an agent must hash before any node has answered |
| Credentials from before there was a key | Hand out new files first; derive it | A node holds the SHA-256 of the agents' token and an agent the token, so both can derive one key from that digest. The authority derives the same when it is next loaded, and writes it down. Nobody hands out a file |
| No credentials | A public constant; a file in the user's home; the catalog; `/etc/machine-id` | The machine's id. Such a cluster is on loopback. A constant lets any reader of an export try order numbers, and an agent runs as another user than its node |

A node searches under every key that one of its shippers may have, since in the middle of a change of credentials there are two tokens.
Two machines' `agent --out` without credentials disagree, so their queues do not join. A constant would have mended that, and we judged the leak worse.

Hosts and searches share one function that brings spellings together: case, dashes, the six tracing headers, and an address's port.
A Redis stream id such as `1799150000123456-1` looks like a B3 header, so a short second field does not count as one. A test pins three hashes, since a change would silently lose all stored ids.

## The index

| Option | Against it |
| --- | --- |
| A term of the inverted index | By its encoding about 18 bytes an id: a 13-byte step between 128-bit terms, a form and a length. And a `Vec` for each while encoding |
| Ids in the sieves | They would halve the 15 minutes that sieves cover, and reach nowhere near 6 hours |
| A Bloom filter for each run, in memory | 10 bits for 5.7 billion ids is 1.2 GB on each of six nodes, and each false run costs 256 segments |
| One table for the cluster, partitioned by hash | A second replicated store with its own retention, and a write for each id |
| **Sorted 32-bit prefixes in each segment, and the same for each run on its digester's disk** | One small read for each run. It grows with retention, as 2,500 reads for six hours |

Only the last was built. The traces hold all 48 bits, so the index may be wrong and costs 4.2 bytes an id.
A locator names the state of its run, so a merge, a thinning or a restore makes it unknown instead of stale, and the segments are then asked themselves.
It reuses the digests' placement, with a deputy. It does not reuse their look-up, which lists every segment and would alone take 170 ms for six hours.

An id that a proxy passes on is in every span of its trace, at 6 bytes each. A segment now writes a hash once for its trace, and then its place among the last 16.

## What went wrong

The first look-up read four more rows than its limit, for strangers. The test's keys differ in pairs only in the bits that the index leaves out, and it lost traces at once. It now reads until no further row can make the answer.

A list of labels in the question made the benchmark's own client, which encodes with another library, refuse every search. No test of the crates saw it; the check of upgrades did.

## Never seen, or expired

Keeping the locators of thinned runs would tell the two apart for any id. It would cost about 0.5 bytes a span for 14 days, against 0.09 for the thinned segments themselves.
So it is told only where it is free: nothing has expired, the period is kept whole, or the id holds its own time.

## Measured

On `sim marrowgate --seed 71 --seconds 1.5 --labels --probes`: 4.6M spans, three ids on each user's request, five labels on each instance. One run each, of the dev build on a loaded machine.

| | Bytes a span | Before, with no ids, labels or probes' facts |
| --- | --- | --- |
| Commits of 103,000 spans, as at the peak | 18.7 | 15.2 |
| The same, merged | 16.9 | 14.6 |
| Thinned | 0.13 | 0.09 |
| Commits of 15,000 spans, which stay unmerged too | **27.4** | 19 |

A small commit of a large fleet pays most, since it names nearly as many instances, once in the dictionary and once in their roll-ups. The simulator passes no id on to calls, so that case was not measured.

With 27,000 segments listed, an id that was never seen took 226 reads of 0.6 MB in all, and a known one 381 reads. That store holds each trace 30 times. A run's locator took 3 MB there.
`measure_peak` reads its own thread's CPU time, and the routes now run on other threads, so it printed 0.2 ms. The times here are the whole process's, from `/proc`, and so only means.
Of 200 each, a known id took 100 ms and an unknown one 8 ms, or 110 and 27 ms with nothing in memory. Six hours have 24 times the runs, so about 200 ms for the locators, shared by all nodes. The locators were in the page cache.

## Not solved

- Commits of under 32,000 spans are now merged if a span takes over 25 bytes. Neither their merged size nor the added CPU was measured. By the two sizes above, the smallest that stay take about 22.
- Thinned segments have no locator, so a look-up reads a page of each: about 7,000 for 14 days. That was not measured.
- Ids in bodies, and in a queue's message properties, are not read.
- An agent whose key differs from the nodes' is not noticed. Its ids are simply never found.
- On an HTTP/2 connection that is older than the agent, a header's name may be unknown. Its value then counts only if it looks like a UUID or a `traceparent`.
