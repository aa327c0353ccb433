# Masqueraded calls on one bridge marked every trace `agent_dropped`

**Found by** an independent tester (a model). The two further faults showed while it was repeated with 36 arrangements of bridge, NAT and caller.

**How it showed.** 100 of 100 traces between two containers were marked. 20 calls had their 40 spans, but also 961 to 1,774 `missed_bytes`.
A container that called itself through its host had 80 spans for 20 calls, half of them under the host's programs.

**Cause.** With `br_netfilter` such a request is bridged, but its reply is routed. So the reply shows a third time, on the bridge itself, with one
of its two addresses translated. That copy began a connection with no requests. Copies were paired only by their first packets, and only on
different interfaces. And a copy that speaks for neither end is not read, so it never reached its FINs and stayed for 3 hours or until it was evicted.
Every call that a container makes to the outside leaves such a copy.

**Fix.** A connection whose first packet has the numbers of one of the last 256 leaves each end to the copy that already gives its spans.
Coming in and going out count as different places. A copy that speaks for nobody is forgotten after a FIN and 2 s of silence,
unless it is the first to show an end that may still send. Without that proviso, which a second reading added, a pool's call to a published port that had closed would have had a false server span.
Of the 34 arrangements whose calls work, 32 now give their 40 spans and no missed bytes, where 24 did.

6,000 calls, half on connections older than the agent, have their 12,000 spans, and no missed bytes where they had 181,826.

**Tried.** On paper, pairing the answer to a SYN alone, which misses connections that are older than the agent. Also pairing copies on one interface
whatever their direction: two of 10,000 new connections a second share a first number every few minutes.

**Cost.** 80 bytes for each connection, and one write of 52 bytes for each packet with data.

**Test.** `crates/1-host/capture/tests/files/copies.rs`, `a_copy_that_speaks_for_nobody_does_not_outlive_its_connection`, `the_copy_that_first_sees_a_pools_calls_outlives_the_servers_close`, and "containers and address translation" in `live.py`.

**Left.** On a promiscuous bridge with `br_netfilter`, the kernel that we tried also routes a half-translated clone of each request to the server, which resets it. That clone
is seen last, so it speaks for the server, and all 20 server spans are lost: `known_issue_a_stray_copy_that_is_reset_takes_the_servers_spans_along`. A copy that
sees no FIN, because its connection is reset from the other side, still stays until it is evicted. A file tells a packet's direction only with the link type `LINUX_SLL2`.
