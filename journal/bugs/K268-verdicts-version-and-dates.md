# K268: a verdict's version, baseline and dates were not its own

**Found by** two independent testers (models), in a browser.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An overview of one namespace blamed another's version | The search for where trouble is confined took no labels | It reads only the instances that have them, and their releases |
| "Only version 2.0.0" came and went | A fault that keeps coming back is no worse than before, so it had no hot steps to look into | The whole period is looked into then |
| "0/s before", beside a chart with failures | With nothing before the period, the earlier share was that of no steps | It is that of the first step |
| An incident began before its release | See [K264](K264-incident-forgets-its-harm.md) | |
| A trace that timed out pointed surely at its callee, whose own part named `bank` | That part is another trace | A failure there from before the timeout becomes the rival |

**Tests.** `an_overview_of_one_zone_says_nothing_of_anothers_version`, `failures_that_were_always_there_are_still_confined_and_have_their_earlier_rate`,
`it_begins_and_ends_when_its_harm_does`, `a_timeout_does_not_point_surely_at_a_callee_whose_own_call_had_failed`. In Chromium, `blame.test.js` and `incidents.test.js` in `ui/tests`.

**Cost.** If the overview is narrowed by a label that the culprit's instances lack, nothing is said of its version.
