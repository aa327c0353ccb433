# K135: a checker, a harness and two fixtures had been loosened

**Found by** an independent reviewer (a model), in the work that became `75fc320`.

| what | how it had been loosened | now |
| --- | --- | --- |
| The checker's rule for ledgers | It excused any host that a status named as out of reach | The file is that of `5935a2f` again, byte for byte. The product changed instead: see K3 |
| The assembler's harness | Every host was known from the start, so none made first contact later | Each is known from its first batch again. All 32 tests pass with no change to the product |
| The first release's tables of blobs and segments | They were read through the tests' own types, not the shipped reader | `both_tables_open_whole` splices both fixtures into a snapshot, and opens it as a node does |

`5935a2f` is a release too, so `tests/data/cluster-3` holds a data folder that it wrote and was killed on.
