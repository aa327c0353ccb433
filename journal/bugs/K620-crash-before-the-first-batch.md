# K620: an agent that crashed before its first batch vouched for that time

**Found by** seed 2100081.

**How it showed.** A request from a monitored host passed for a user's, in a complete trace.

**Cause.** A host that vouches for a time and has no such call has only forwarded the request. It vouched from its greeting on, but a late agent had crashed before it cut anything, which leaves no hole.

**Fix.** It vouches from its first report.

**Cost.** A forwarded request from before a new host's first report, about a quarter of a second, says `caller_missing`.

**Test.** `an_agent_that_crashed_before_its_first_batch_does_not_vouch_for_that_time`, seen to fail first.
