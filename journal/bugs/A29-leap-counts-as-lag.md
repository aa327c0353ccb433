# A29: a leap of the nodes' clocks counts as agents' lag (open)

**How it shows.** Most nodes' clocks leap by 20 s while shipments are held up. Until its next answered batch, a prompt agent shows a lag of over 20 s.

**Cause.** The lag is cluster time less the host's watermark, and that was dated before the leap.

**Tried.** Only thought through: taking the leap off. Answers go by this lag to say which dates may lack traces, and the spooled spans do have dates from before the leap. So a smaller lag would hide a true warning.
The catalog's uptime cannot measure the leap either, since it also stands still in an outage, which is true lag. A fix needs a second figure in the status.

**Test.** `known_issue_a_leap_of_the_clocks_is_not_counted_as_the_agents_lag`.
