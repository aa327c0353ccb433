# A49: a rule that turned wrong went unaudited for minutes

**Found by** a model's review.

**How it showed.** In a test, a rule began to name the newest request at second 25. Half of the links stayed wrong.

**Cause.** An audit was followed by a rest thirty times as long, and nothing ended that.

**Fix.** `profile.rs` compares each 100 of the rule's requests with earlier ones: their numbers of calls, their pauses, and the values that they share with other requests. A change starts an audit.

**Tried in vain.** That alone mended nothing. The audit began within a second, but its new flow missed a step and expected half of its links to be wrong, so it had no verdict.
I guessed that requests under way had taught it so. Hiding those changed nothing. An auditor that did well is now kept for the next audit.

**Test.** `a_rule_that_turns_wrong_after_its_audit_is_soon_overruled`.

**Cost.** An audit after each change of traffic, at least 10 s after the last, and one more model in memory. Neither was measured.

**Left.** Timing overrules a rule only where it expects 93% itself, and no audit starts on a host that is short of time.
