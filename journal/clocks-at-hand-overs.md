# A clock that is set as its host changes hands

**The problem.** In seeds 8,400,760, 8,600,032 and 5,510,263 of the fault simulation, a trace was dated off by just the step of its host's clock: 20 s or an hour.
A worker dates a span by a former clock if its ordinal lies before a jump, and otherwise by the last anchor that it has heard. So the last anchor had to be the newest, and around a hand-over it is not.

| How an old anchor came last | Shown by | Now |
| --- | --- | --- |
| A worker that owned the host again put it in a cohort before it had linked a batch. It told the anchor of its earlier turn, 26 s old, with the present watermark | 8,400,760, by printing the clock at the seal | A worker keeps the anchor that anybody told last |
| A next owner reads again from before the jump. Meanwhile the last owner seals later spans, or a lost one's loan is redone | Reading, after the log of 8,400,760 showed such a replay of 26 s | With such a batch the owner also names the newest clock and its last ordinal |
| The last owner's news from before the jump reaches the next one after it has passed the jump | Reading | An owner that hears of an earlier time under another clock keeps its own offset for dating, until the news has caught up |

My first guess was the replay, which the log showed at once. But the wrong anchor ended none of its steps, and was the last one before an earlier hand-over.

With each fix taken out, 8,400,760 fails only without the first. 5,510,263 fails without all three, and passes with the first alone or with the other two.
Of 60 runs of its scenario with other delays, 2 misdated a trace without the fixes and none with them. 8,600,032 no longer failed on `0bbdc486`, nor in 60 such runs, so its cause is inferred from its likeness.

| Option | Outcome |
| --- | --- |
| Send an ordinal with each anchor | On paper. It is exact, but progress is encoded by position, and the last release must read it |
| Ignore anchors of earlier times | On paper. A replay's watermarks need their own anchors, or a clock that was set back would vouch for the future. A backlog can also come after the present |
| Date a root by the offset of the step that linked it | On paper. A redone loan comes with the progress of another time |
| Name the newest clock at every hand-over | On paper. All lent spans would be dated by an anchor in place of the calls, which are ten times as precise |
| **The three fixes** | **Chosen.** No message changes its form |

## A step that a gap hides

Seed 5,510,405 looked the same and had right clocks on every worker. An agent dropped 20 s of batches, in which its clock was set back by 20 s. The matcher knew a step only by a watermark that goes back, so it kept its calls.
A long request of the new clock then took them, and their callees' clocks outvoted the root's. The matcher now decides all that it holds when the anchors show a step back across a gap.

Reading then showed the same flaw in dating. If the watermarks on both sides of the gap lay under a second apart, the jump passed for a leap of cluster time, and no former clock was kept.
A batch names the watermark that it follows on from, which now tells the two apart.

## A loose anchor

In seed 5,540,131 a host rebooted, and its first answer came from a paused node. That anchor was off by 1.2 s and said so, yet it replaced one that was good to a few milliseconds, and dated older spans too.
The earlier offset now dates spans while loose anchors allow it. If the clock was in fact set by less than their uncertainty, the error can be twice as large as before. Watermarks still go by the loose anchor.
