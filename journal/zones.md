# Zones and copy sets

**Problem.** A blob's other two holders were drawn at random, and the voters were the first five nodes. Losing one zone of three took
the catalog's majority or some blob's every copy. And at 60 nodes almost any three nodes shared a blob.

| Placement | Sets at 60 nodes | Against |
| --- | --- | --- |
| Random, in distinct zones | 8,000 | any three in distinct zones lose data |
| Fixed groups of three | 20 | a lost node's reads and repair all fall on two others |
| Four sets for each writer, by rendezvous hash (on paper) | 240 | each node is picked about eight times, give or take a third |
| **Four sets for each writer, by fixed steps round the zones** | 240 | a change of members shifts the sets, for new blobs |

With fixed steps and equal zones every node gets exactly the same number of copies. A node without a zone is a zone of its own, so there is one rule.
The same order serves writing, repair and giving up a spare copy: take each zone's first node before any zone's second. Voters are chosen so too.

The writer always keeps its copy, because queries go there. So a new node takes over only two thirds of its share of old blobs in a large cluster,
where it used to take nine tenths. Retention evens that out.

Two synced copies in one zone are not enough to acknowledge while another zone is up. That matters only with two zones, or when slow nodes were passed over.

**Result.** Real processes on one machine, each of three zones killed in turn: on 6 and on 9 nodes no zone held more than two of five voters, no blob
was out of reach, and 15 s later traces came at 89 to 93% of the earlier rate, which was not compared with a run without the loss. In the simulation, losing the leader's zone for good
held acknowledgements for 1.8 s on 6 nodes and 2.1 s on 9, and 100% and 99.8% of requests were complete in time.
