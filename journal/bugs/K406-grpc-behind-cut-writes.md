# K406: gRPC's failures vanished on a pod's loopback or a Unix socket

**Found by** an independent tester (a model).

**How it showed.** With 10 small calls at once, 185 of grpcio's 200 failures were not stored as such. One answer of 100 KB hid all later ones.

**Cause.** Probes copied 16 parts of a write. After a cut HPACK's table must be forgotten, and gRPC does not send its entries again.

**Fix.** They copy 1,024 parts: the most buffers that a write can have, or about the most bytes that a socket holds by default.

**Test.** `a_long_write_of_many_buffers_gives_all_of_its_bytes`.

**Left.** A cut that still happens, in a longer write or a nearly full ring, costs that connection's later calls their names or outcomes.
