# K1086: a refused PostgreSQL login is surely the caller's own error

**Found by** an independent tester (a model), who changed a database's password under load.

**How it showed.** In 2 to 51% of failed requests the failed `login` was detached, and the first failure was surely the caller's own.

**Cause.** A call ended only at ReadyForQuery, and none follows a fatal error. So the login ran on to the close, and outlived its request.

**Fix.** An error whose severity is `FATAL` or `PANIC` ends its call. That also holds for too many clients, and for a query whose backend is ended. It costs nothing.

**Test.** `a_refused_login_to_postgres_ends_with_its_error`.
