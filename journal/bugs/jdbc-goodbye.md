# Closing a JDBC connection in TLS gave a false call

**Found by** an independent tester (a model).

**How it showed.** 200 healthy connections from Java 17 to PostgreSQL gave 185 to 198 false calls, most of them "reset". Beside a missing table, the headline said that the database drops connections.

**Cause.** A goodbye could have 80 bytes. The driver's is PostgreSQL's `Terminate` and Java's two alerts, all padded, which make 123.

**Fix.** Records that each have a goodbye's size, and make 83 or 123 bytes, pass for one too. That needs no sight of the handshake.

**Tried.** With 123 alone, two runs left 0 and 2 false calls. One of those had 83 bytes, as the server closed between the alerts.

**Cost.** A request from Java of five bytes and then two, which a close follows at once, has only a count.

**Test.** `a_databases_last_word_and_both_alerts_of_java_are_no_call`, which was seen to fail first.

**Left.** If neither end closes within 10 ms, as on a busy machine, any client's goodbye is still a call: `known_issue_a_databases_last_word_is_a_call_if_the_close_is_slow`.
