# K524: in TLS, a caller's timeout passed for its callee's drop

**Found by** an independent tester (a model).

**How it showed.** A Go caller gave up on a healthy Node callee after 50 ms. 1, 6 and 35 of about 420 such calls were stored as 65004, and the callee was surely accused.

**Cause.** Go sends its closing alert, and then closes. Node closes at the alert, and now and then its FIN came first. Only FINs said who had left.

**Fix.** If the client's last record is an alert that came before any of the server's, a server's close within 250 ms counts as following the client's. That holds for read and unread TLS.

**Tests.** `a_client_that_says_goodbye_first_has_given_up_though_its_server_closes_first`, `a_server_that_closes_at_its_clients_goodbye_has_not_dropped_the_call`.

**Cost.** In TLS 1.3 a record of two bytes that no probe has read looks the same. A server that crashes just after one is excused.

**Not taken.** The mirror of this rule, for a client that closes at its server's alert. Streams often end a chunk with a record of two bytes, so cancelled ones would accuse their server.
