# K115: a NAT rule to a local server made every call a failure

**Found by** an independent tester (a model).

**How it showed.** 30 calls were answered 200, and all 30 client spans had failed.

**Cause.** On loopback a request is seen after translation and its reply after that is undone. They made two one-way
connections, and the client's FIN counted as giving up.

**Fix.** The answer to a SYN is paired with it by the number that it acknowledges, and later replies are given that
connection's ends. Apart from that, acknowledgements that advance in a direction that was never seen count as missed
bytes, so such calls have no outcome. That covers older connections and asymmetric routes.

**Test.** `replies_that_bear_the_dialled_address_answer_requests_that_bear_the_real_one` and
`a_call_whose_answer_took_another_path_has_not_failed`.

**Cost.** One look-up for each packet, in a table that is empty on most hosts.
