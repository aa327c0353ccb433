# K408: a mesh's sidecar hid its app

**Found by** an independent tester (a model).

**How it showed.** A rule in a pod redirected the app's calls to its sidecar, which called the app from 127.0.0.6. 1,712 of 1,715 traces lacked
the outward hop and were complete and sure. With the inward hop too, the app's failures were the sidecar's.

**Cause.** A socket counted as being on a pod's loopback by its peer's address. Neither end of a redirected connection has such a peer.

**Fix.** The kernel knows the path: the device that the SYN leaves by, and later the one by which the socket's packets come in. The SYN also
has the translated ports, so both sockets are given those. The ends of a connection that is older than the agent are paired by the numbers of their first write and read.

**Tried.** The socket's incoming interface alone lost each connection's first request: it is not yet set after a handshake on loopback.

**Tests.** `a_call_from_loopback_to_a_containers_own_address_gives_its_bytes`, `the_ends_of_an_old_redirected_connection_agree_on_its_ports`.

**Cost.** The bytes of those hops are copied too. The app's call has the sidecar's port as its peer, and not the address that it dialled.

**Left.** An old connection's ends are not paired if its first bytes are read only after the agent has handled them.
