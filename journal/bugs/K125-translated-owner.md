# K125: behind the host's own NAT, spans went to another program

**Found by** an independent tester (a model).

**How it showed.** With port 80 redirected and a virtual IP, 0 of 60 spans had their process's name. Now all have.

**Cause.** A socket was looked up by the addresses on the wire, which are not its own.

**Fix.** After a miss, the kernel lists the sockets with the client's port, which translation of the server's address
leaves alone. Exactly one must fit. A redirect is remembered, so later connections need no list.

**Tried.** Asking conntrack needs `CAP_NET_ADMIN`, and was not built.

**Cost.** A list walks the kernel's whole table. It is made only while three quarters of the search's budget is left,
and after one in vain not for 5 s for that server.

**Test.** "address translation" in `capture/checks/owners.py`.

**Left.** A redirect away from a port on which another program listens. Searching there too could take another
connection from the same client's port for this one, on hosts with no NAT at all.
