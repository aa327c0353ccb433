# K242: a cut of all agents parted the requests that were under way

**Found by** an independent tester (a model), who also guessed the cause.

**How it showed.** In three cuts of 12 s, 80 to 88 callees were parted from their stored calls. Calls said `parent_missing` of requests that were stored later. That also took only one agent's cut.

**Cause.** The horizon stays with the middle live host. With none it followed the clock, so deadlines passed while nobody could report.

**Fix.** While no seat's agents are up to date, and at least two fell silent near the horizon, each of those holds it: for up to a minute, and for 3 s after the others are back.
A call that is let go because its host's reports broke off says `parent_open`.

| Tried | Outcome |
| --- | --- |
| Count silent hosts towards the middle one | The horizon leapt when half were back, and the rest lost their deadlines. The tester's script parted 458 callees |
| Hold it where each agent says that it has shipped to | A shipment that a proxy held up claims no backlog. 7 calls were still let go |
| Take a fleet for cut off once its shipping is 2 s behind | Agents that were 2.5 s late passed for that, so one dead agent held all traces for up to 71 s. A second tester (a model) found it. No agent may be active now |
| Let it leap after the minute | Deadlines passed before the linkers had let their calls go, and a callee blamed the silence |
| Add `agent_silent` to `parent_missing` | Untrue after a leap of cluster time, which lets calls go too. The judge caught it |

**Test.** `requests_that_are_under_way_as_all_agents_are_cut_off_stay_whole`.

**Cost.** If all agents really die together, the traces that wait for one of them are sealed after a minute instead of 7 s.

**Left.** A longer cut, or that of a fleet of one, still parts those requests. The parts are marked.
