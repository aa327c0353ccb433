# Counters that no node owns

## The problem

Nothing charted a service. The pipeline already counted each service's requests before linking, but each node counts only its own hosts, from its own start. When a node is lost its
counts go with it, and they have no route, callee or exemplar. Grafana's service graph also takes a plain `sum` over all series, so it needs one set of counters for the whole cluster, scraped once.
Through a load balancer that only works if all nodes give the same figures: a lower one reads as a restart, and `rate` then counts the whole total again.

## Options

These were weighed on paper. Only the last was built.

| Option | Against it |
| --- | --- |
| Ask every node for its own counts, and add them | A lost node takes its share out of the sum |
| Put counts in each seal | About 10,000 series in each of 30 commands a second, through the log |
| Add up the stored roll-ups at each scrape | 14 days of them, and the sum falls as they expire |
| Freeze a sum at some time, and add the roll-ups since | Roll-ups go by when a request began, so a spool that is shipped an hour late would never be counted |
| Every node follows the commits by itself | All nodes do the same work, each starts from zero, and at the bound on series each keeps other ones |
| A checkpoint in the catalog, plus the newest commits at each scrape | Fresher by 2 s. But which series get a place, and who a timed-out call went to, then depend on where the sum was cut, so a counter can fall |
| **The leader adds new commits to counters in the catalog** | The whole table goes through the log each time. It is written less often as it grows, at 20 KB a second |

A command names the commit that it goes on from, so two leaders cannot count one twice.

## What needed care

- **Merging crosses the counters' place.** A quiet cluster merges its newest segments within seconds, and a roll-up cannot be parted. Holding merges back would have tied compaction to the leader. The rest of that one segment is instead
  decoded and counted again, which is exact. The test merges everything across the place eight times.
- **Buckets end at powers of two microseconds,** such as 0.002048 s, where the roll-ups' do. Round bounds would each have cut a bucket that is 19% wide.
- **A timed-out call has no other side in its trace,** and those are the failures that an edge is watched for. Its callee is whoever last listened at that address, as remembered for an hour.
- **Exemplars are searched for at each scrape.** One in each cell of a roll-up would cost about 1.8 bytes a span.

## Not solved

- `server_seconds` is timed at the client, since roll-ups have a server's durations by route and not by caller.
- `production` at a fiftieth of its size has 5,523 operations, near the bound of 6,000, which cannot be set.
- A service's page took 0.22 to 0.31 s on 380 services with 80 s of 10,000 spans a second stored. Neither it nor the counting was measured with 15 minutes of the peak.
- The counters have no `version` or other label.
- Grafana could not be installed. The dashboard's queries run against a real Prometheus, and nobody has seen its layout.
