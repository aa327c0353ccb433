# K1089: queries and Thrift's methods get wrong names, and jTDS is unread

**Found by** an independent tester (a model), with real drivers and a mock of SQL Server.

| How it showed | Cause | Fixed with |
| --- | --- | --- |
| `SET NOCOUNT ON SELECT …` was named `SET` | Statements were parted only at semicolons | [The words of statements](K1061-words-of-statements.md) |
| `getUserByID` and `getS3Url` were both `call {id}` | They met the test for random tokens | [Addresses in topics](K1063-addresses-in-topics.md) |
| All of jTDS's queries were `TCP` | It opens with `LOGIN7`, and only `PRELOGIN` was recognised | That opening is recognised by its length and version, which also says how long its `DONE` is |

**Test** of the third: `tds_is_read_from_a_login_with_no_prelogin`.
