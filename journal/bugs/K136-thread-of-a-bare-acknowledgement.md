# K136: a container's call is given to a stranger's thread

**Found by** CI, as a failure of "threads in a container" in `capture/checks/workers.py`.

**How it showed.** Three runs of the whole check passed. Eight copies of that one case, 14 times each on a busy machine, failed once in 112: one
of 120 calls had thread 769, which was no thread of the server.

**Cause.** The eBPF filter noted the running thread under every packet's sequence number. The handshake's last acknowledgement has the number
of the request that follows it, and is sent by whichever thread the SYN-ACK interrupted. On the sender's own interface it always comes first, so the
request overwrites its note. The host sees a container's packets only when they leave a veth pair's queue, of which each CPU has its own, so there the
acknowledgement can come second. This is a reading of the kernel's order of events, which was not traced.

**Fix.** Only a packet with data is noted. The check is unchanged.

**Considered.** Checking that the thread belongs to the socket's process needs a look into `/proc` for each thread, and ids of the first pid namespace.

**Left.** A packet that TCP held back or sent again is still noted under the thread that ran then.

**Cost.** Six more instructions for a packet with data, and fewer for one without. Not measured.

**Test.** `a_late_acknowledgement_does_not_take_the_place_of_its_data` has the kernel run the filter on both packets, in that order. The repeated case
then failed 0 times in 336, which by itself would prove little.
