# The worst day at full size

## The question

One machine runs a sixth of the fleet, and its generator alone would need all 32 cores for the whole. So it cannot tell:

- whether the redesigned pipeline keeps its ledger and its times with 2,400 live agents and a lost leader;
- whether the overview still puts failures on an unharmed cache (N27), which showed only at this size;
- which costs grow with the fleet: the leader's looks for incidents, its counters, and the queries.

The first run takes 16 nodes and five generators of 8 cores, for one worst day with `--probes`.
