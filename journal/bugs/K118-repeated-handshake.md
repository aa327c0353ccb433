# K118: a call whose handshake began again vanished

**Found by** an independent tester (a model).

**How it showed.** Behind a gateway that reused ports, 44 of 100 calls had no span at either end.

**Cause.** A server in TIME_WAIT answers the SYN with an old ACK, and the client resets that and repeats its SYN. The
reset closed the connection, and the repeated SYN was taken for a late copy.

**Fix.** While a connection is opening, an ACK or a client's reset that does not fit its SYN is passed over, as in RFC
9293, 3.5.1. A SYN-ACK opens a connection again that was closed before it had one.

**Test.** `a_handshake_that_begins_again_keeps_its_calls`.

**Cost.** None.

**Left, and not taken.** Opening again on the SYN itself would count one refusal twice where packets are seen twice.
