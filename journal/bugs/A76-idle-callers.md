# A76: callers that said nothing used up a node's connections

**Found by** a model that read the manual's caveats.

**How it showed.** Beside a silent connection in a node's last place, a request got no answer until that one timed out, after up to 30 s. The peer port's 512 places for handshakes were alike.

**Cause.** A place was given before the caller was known, and never taken back.

**Fix.** Both ports share `Places`. A caller is a stranger until it has shown a token or a node's certificate. At the limit the address with the most strangers loses its oldest, after 250 ms.

**The worry** was that a starved node would close its own agents' handshakes. So nobody is evicted unless strangers hold half of all places, a credential that waits to be read still counts,
and each eviction waits for the last one's task, which queues behind all other work. A limit for each address was not taken: a fleet may be behind one.

**Tests.** `a_caller_gets_a_place_beside_ones_that_say_nothing`, `callers_that_never_finish_their_heads_make_way_and_a_known_one_does_not`, `only_the_oldest_stranger_of_a_crowd_makes_way`.

**Cost.** A lock for each request. A flood can still fill the kernel's queue: by arithmetic, the peer port sheds 2,000 silent connections a second.

## Under a low open-file limit

A tester (a model) filled both ports under a limit of 1,024, and the node could not write its log. The HTTP port took half of the limit, and the peer port's 512 places were the rest.
Now 1,024 descriptors are kept from the HTTP port, but at most half of the limit, and the peer port's places are at most a quarter of it.

**Test.** `silent_callers_at_both_ports_leave_descriptors_for_the_nodes_files`.

**Cost.** Under a limit of less than 2,048, fewer peers can be in their handshakes at once.
