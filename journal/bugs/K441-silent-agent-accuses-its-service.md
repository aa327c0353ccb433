# K441: a silent agent got its healthy service accused of hanging

**Found by** an independent tester (a model).

**How it showed.** A service with 12 open streams surely "holds 12 requests open", 15 s after its agent was cut off.

**Cause.** Answers that were not shipped yet counted as not given. So did a consumer's processed messages.

**Fix.** Each series knows how far its instances' agents, or linking, are behind. As many spans as that time usually has are not missing.

**Not taken.** A hedge while any agent is behind. A large fleet always has one, and a host that is cut off is rightly named by its callers' records.

**Test.** `what_a_late_agent_has_yet_to_ship_is_not_missing`.

**Cost.** A consumer that dies with its host and agent is named only once that host counts as retired, after 10 minutes. There is no all-clear meanwhile.
