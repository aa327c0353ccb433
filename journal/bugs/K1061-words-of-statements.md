# K1061, K1062: a statement keeps every word that is not known to be a table

**Found by** two independent testers (models), on PostgreSQL with SQLAlchemy's forms and on a mock of SQL Server.

**How it showed.** `SELECT ikea.orders.id FROM {aae1c5}.orders` gave the tenant away beside its hash. In Transact-SQL, `UPDATE … ALTER LOGIN name DISABLE` kept the login,
`UPDATE TOP (10) tenant_orders` the table, and `$730` the amount. With the same cause, a batch that opened with `SET NOCOUNT ON` was named `SET` (part of K1089).

**Cause.** The shape hid a word only at the places where its outline expected a table. Anything else passed for a column, which could be any word, or for an alias if it had up to four bytes.

**Fix.** The default is turned round (`sql/shape.rs`). A word is shown as it is only if it is on a list of keywords, or is an alias of up to two letters that the statement declares.
All others go through the rule for names: as a schema before a dot, as a column in the clauses that can name no table, and as a table anywhere else. A word that is hidden in a schema or table is hidden in every label too.
Statements of Transact-SQL are parted at its reserved words (`sql/batch.rs`), and its money is a literal.

| Tried | Outcome |
| --- | --- |
| Write every unknown word as a table is written | No leak, but `shipped_at` became `{a9af41}_at`, since a dictionary word that is first of several parts may be a tenant. Hence the clauses |
| Teach the outline each further place of a table | Not built. The next form would leak again |

**Cost.** A column or function that is no ordinary word is now a hash, as are aliases of three letters that are none. Each distinct statement is worked out once, so a call costs one more look-up.

**Tests,** in `wire/src/sql/tests.rs`: `a_tenant_is_hidden_wherever_it_stands_and_tenants_stay_apart`, `no_drawn_word_leaves_from_any_place_of_a_statement`, `a_batch_needs_no_semicolons` and `an_amount_of_money_is_a_literal`.
`what_mappers_write_stays_readable` guards against hiding everything.

**The fix's tester** (a model) found that 17 columns `order_…` used up the hashes of their place, so that two tables became `order_{id}`. Columns now have no such bound and take no part in it: `columns_take_no_names_from_tables`.
It also found `user_nickname` and `user_guid` merged as `user_{id}`, so a column is now a hash where a table would be `{id}`. And it found four rare clauses that passed for those of columns, such as `STRAIGHT_JOIN`, which are now in the test of tenants.
A table that is one word of the dictionary is shown by the rule for names, even if its schema bears the same word and is hidden.
