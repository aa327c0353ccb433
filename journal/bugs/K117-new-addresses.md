# K117: calls vanished after a restart or a new address

**Found by** an independent tester (a model).

**How it showed.** Over three restarts of a pod's app, 170 to 194 of about 400 calls had no server span. Over three
moves of an address, 92 to 180 of about 380.

**Cause.** Addresses were read every 5 s, and a namespace that held only its sandbox was dropped.

**Fix.** The agent follows its own namespace's addresses by netlink, and reads the notices before each block of packets.
An address that has left is forgotten at the first packet after its notice. Keeping it for up to 5 s gave 59 to 101
server spans for requests that another machine served. A namespace keeps its last program while it lives and has the address.

**Test.** "a new address", "an address that leaves" and "a pod's start and restart" in `capture/checks/changes.py`.

**Cost.** One system call for each block, and a list of addresses at each change.

**Left, and not taken.** An address that is added inside a running container is still found only within 5 s.
