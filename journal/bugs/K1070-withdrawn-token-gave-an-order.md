# K1070: a withdrawn token still gave an order

**Found by** an independent tester (a model). A named operator began a request to the rules' route, and sent a space every 5 s. 70 s after the token's withdrawal it wrote the order itself,
and retention fell from 6 hours to 10 minutes. The shared operator's token outlasted a rotation in the same way.

**Cause.** The gate checked the caller only before it read the body, and the bodies of rules, backups and restores may take any time.
Besides, a node goes by its own copy of the catalog, which may be 3 s old before it counts as stale.

**Fix.** The gate checks every request's credential again once the body is whole, and hands that caller to the route. For an order with a named token it first waits until the node has
all that the catalog had committed. While a body is on its way the token is checked each second, so that a request which declared 512 MiB cannot hold that room after a withdrawal.

**Not chosen.** A limit of time for these bodies would fail restores on slow links, and leave the same hole within the limit.

**Tests.** `an_order_needs_a_token_that_holds_once_the_order_is_whole` and `a_body_is_not_waited_for_once_its_token_has_ended`.

**Cost.** One more hash of the token for each request, and a round trip to the leader for each order or backed-up blob with a named token.
An order that was accepted just before a withdrawal is still carried out.
