# A probe of PostgreSQL was a failed login

**Found by** an independent tester (a model).

**How it showed.** Each `pg_isready` against a server that asks for passwords failed at both ends: 168 of 168 spans.

**Cause.** The probe leaves when it is asked for a password, and a client that leaves a call with no outcome had given
up.

**Fix.** The request for a password is a sign of health. A client that then waits over 250 ms before it leaves has still
failed.

**Cost.** None.

**Test.** `a_probe_that_leaves_when_postgres_asks_for_a_password_has_not_failed`.
