# K415: pods with one socket path shared requests

**Found by** an independent tester (a model).

**How it showed.** Two pods each had their own `/run/app.sock`. When one app froze, all 110 of its requests were stored as the other's.

**Cause.** A request that nobody has read goes to whoever last served its endpoint, and a Unix socket's port was made from its path alone.

**Fix.** In a container, the inode of the network namespace is added to the port. The host's ports are as before.

**Test.** `containers_with_one_socket_name_have_different_ports`.

**Left.** Two different paths share a port by a chance of 1 in 32,768.
