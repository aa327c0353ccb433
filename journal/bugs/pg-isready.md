# A probe of PostgreSQL was a failed login

**Found by** an independent tester (a model).

**How it showed.** Each `pg_isready` against a server that asks for passwords failed at both ends: 168 of 168 spans.
After the first fix, a client that had no password and was turned away looked healthy.

**Cause.** The probe leaves when it is asked for a password, and a client that leaves a call with no outcome had given
up. The first fix took the request for a password for a sign of health. But libpq sends the same bytes in both cases.

**Fix.** Such a login has no outcome. One that is left after its password was sent, or after a wait of 250 ms, has failed.

**Cost.** A client that lacks a password shows no failure.

**Test.** `a_probe_that_leaves_when_postgres_asks_for_a_password_has_not_failed` and
`a_login_that_is_left_is_healthy_only_if_it_was_accepted`.
