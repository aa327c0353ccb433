# K1082: pools that are older than the agent are read backwards

**Found by** an independent tester (a model), with live agents.

**How it showed.** With a pool to port 50000 in a protocol that has no reader, all 600 requests lacked their call, and the service was shown serving 400 that nobody made. A pool to Redis on a Unix socket lost each connection's first call.

**Cause.** Without a handshake, the higher port was taken for the client's, unless the agent's own namespace listened on the other. Three ephemeral ports in five are below 50000, and a Unix server's made-up port is always high.

**Fix.** The agent asks what the host knows of both ends (`Identity::role`). A listener makes an end the server, in a container too. A connected socket whose ephemeral port has no listener is the client. A Unix server is known by its made-up address.

**Left.** Ports still decide in a capture file, for a container that the agent may not enter, and if neither end is on the host. Spans of unread protocols are then unproven in their pairing, and no more.
A server on an ephemeral port that has closed its listener passes for a client, if its connection is first seen after that and no reader corrects it.

**Cost.** Up to eight look-ups of a socket for each connection that is joined midway, once.

**Tests.** `an_old_connection_to_a_high_port_is_read_as_its_socket_says` and `each_socket_tells_which_end_it_is`.

**The fix's tester** (a model) found pools on a container's `::1` still backwards, as only `127.0.0.1` was tried for its loopback. Both are now.
It also showed 247 of 247 spans of a draining server on port 5000 as its calls, which the release had right. Hence the ephemeral ports: `a_server_that_has_closed_its_listener_is_no_client`.
