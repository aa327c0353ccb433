# A node that could not use the store passed as working

**Found by** an independent tester (a model).

**How it showed.** One of three nodes had an old S3 key. It was `working` and ready. In light traffic 15 to 60 acknowledged spans stayed pending for over 60 s, and as it was the first node, the bucket was never cleaned: 935 objects for 254 blobs.

**Cause.** A seat is taken away for trailing, and one with little to seal never backs up enough to trail. The sweep belonged to the first node that is up, whatever became of its requests.

**Fix.** A node whose writes have failed for 10 s says so in `/ready` and in its pulse. It loses its seat 8 s later if at least half of the workers do not say the same, and tries an empty write each second until one is taken.
The other nodes take turns at every sixth sweep.

**Tried.** Counting a stuck commit as a backlog, so that the seat trails, was the tester's suggestion. It needs three seats, and gives the node a new seat every two minutes, with late traces each time. Rotating all sweeps evenly would
make a pass over a large bucket as many times slower as there are nodes, since each keeps its own place in the listing.

**Cost.** A sixth more listings. While the store is down for all, every `/ready` answers 503.

**Tests.** `a_node_that_the_store_fails_stays_out_until_it_is_served_unless_the_store_fails_all` and `some_node_beside_the_first_sweeps_in_every_sixth_round`.
