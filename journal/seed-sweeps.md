# Sweeps of new seeds

The aim was 5,000 on one version of the code, with no failure. The last sweep had that many, and nine failed.

| Code | Plain | Troubled agents | Ordeals | Failed |
| --- | --- | --- | --- | --- |
| `81dd92a` | 228 from 600,000 | 205 from 3,000,000 | | None |
| `302106b` | | | 92 from 10,000,100 | 10,000,129 |
| About `4ffb349` | 111 from 610,000 | 98 from 3,100,000 | | 3,100,034 and 3,100,080 |
| Just before `f654eb2` | | 51 from 3,200,000 | | None |
| `f654eb2` | 43 from 620,000 | 194 from 3,300,000 | 48 from 10,001,000 | 3,300,018, 3,300,050, 3,300,106, 3,300,138 and 10,001,015 |
| `5ea3ba6` | 30 from 100,000 | 400 from 1,100,000 | 200 from 10,100,000 | 10,100,011 and 10,100,093 |
| `94fd5bf` | 300 from 200,000, and 700 from 300,000 | 300 from 1,200,000, 700 from 1,300,000 and 248 from 1,400,000 | 100 from 10,200,000, and 200 from 10,300,000 | 1,200,039, 1,300,575, 10,300,040, 10,300,089 and 10,300,136 |
| `e7ad635` | 2,300 from 400,000 | 2,300 from 1,700,000 | 400 from 10,400,000 | The nine [below](#the-nine) |
| Declared coverage, under the strict judge | 44 from 700,000 | 100 from 2,000,000, and 53 from 5,000,000 | 30 from 10,000,016 | None |
| Just after it | | 40 from 6,000,000 | | 6,000,037, [mended](coverage.md#what-went-wrong-on-the-way) |

| Seed | Cause | State |
| --- | --- | --- |
| 10,000,129 | The checker's: a trace that was first shown after a backup gets a new stamp after the restore | Mended. It is compared without its stamp |
| 3,100,034 | [A small step of a clock](bugs/small-step-gives-calls-up.md) | Mended |
| 3,100,080 | [A leap and a NAT](bugs/leap-parts-a-call-through-a-nat.md) | Mended |
| 3,300,018 and 3,300,050 | [A silent host at a shared address](bugs/contested-address.md) | Mended |
| 3,300,138 | [A flush passed an open call](bugs/flush-passes-open-calls.md) | Mended |
| 3,300,106 | [A call went to a request that vanished](bugs/call-given-to-a-vanished-request.md) | Mended |
| 10,001,015 and 620,023 | [A long request's callee was forgotten](bugs/long-request-forgets-its-callee.md) | Mended |
| 3,300,169 | [A clock's step passed for a pause](bugs/clock-step-reads-as-a-pause.md) | Mended |
| 10,100,011 and 10,100,093 | [A new agent passed for a user](bugs/new-agent-passes-for-a-user.md) | Mended |
| 1,100,029 and 1,100,216 | [A stale call moved clocks](bugs/stale-call-moves-clocks.md) | Mended |
| 1,100,258 | [Two views parted a call](bugs/views-part-a-call.md) | Mended |
| 1,100,083 | [A span of either clock](bugs/stale-call-moves-clocks.md) | Mended |
| 1,200,039 | [An undated backlog](bugs/late-agent-with-a-fast-clock-shows-as-prompt.md) | Mended |
| 1,300,575 | [A request left beside an unclaimed call](bugs/sure-beside-an-unclaimed-call.md) | Mended |
| 10,300,089 | [A request through a NAT came too late](bugs/too-late-request-through-a-nat.md) | Mended |
| 10,300,040 and 10,300,136 | [The ordeal's](bugs/ordeals-that-expected-too-much.md) | Mended |
| 1,500,024 | [A call went to a request that vanished, just before a hand-over](bugs/call-given-to-a-vanished-request.md#across-a-hand-over) | Mended |

Until `f070e7d`, seeds that struck nodes printed untrue reasons, and did not fail by them. 620,023 and 3,300,169 were such. About 2% of the runs on `94fd5bf` printed one. [The commonest causes](bugs/untrue-reasons-after-node-faults.md) are mended.

Seeds from 20,000,000 draw stalls, slow nodes across zones, overloads and backlogs. 89 from 20,000,016 and 111 from 20,000,200 passed, on two commits shortly before `be43ecbf`, and none failed.
That is far from 5,000: the machine was shared.

With half of six nodes paused for 150 s, seed 89 denied a stored call. A request of 23 s came two minutes behind the horizon. Whether its call might be forgotten went by the request's end,
but the call had given up at its start. It now goes by the start, for fragments that come late. `a_long_request_that_was_out_of_reach_does_not_deny_its_call` is that seed, and not a scene of its own.

Seed 10,300,089 failed again on `fd38051`, by the judge's premise. A host made its first contact 1.5 s after the backup, so no restored disk knew of it, but the judge still did.
Until its next contact, its requests through a NAT were complete without their callers, as they are before any first contact. The judge of completeness now forgets such a host at a restore,
if the backed-up catalog lacks it too. An independent review (by a model) asked for that second condition, and that no other judge be touched. Holding proven connections after every change of view
was not tried: it would delay users' traces, and an agent can stay away longer.

Seed 157 took a host with an agent for unmonitored. That agent was away for 26 s, and came back during a slice. The express lane's linker began with its first new batch, so the pause was told to nobody
until the main lane came to it. Meanwhile the host seemed to vouch for that time, and its callees took its requests for forwarded ones. The emptied disk had no part in it. The lane's book is now told where such a host left off:
`a_live_linker_tells_of_the_pause_of_an_agent_that_returns_within_its_live_window`. By reading, a host's batches that are announced before a new linker's first step still lack the pause before them, in either lane. No seed has shown that.

## The nine

A seed replays only on its own code, so they were traced on `f070e7d` and `e7ad635`, with the agents' restarts and the marked traces printed. The first guesses went by the faults that
each seed had drawn, and most were wrong: only one of five lay at a restart, and neither reason was about the host with the reused address or the emptied spool.

| Seeds | Cause | Now |
| --- | --- | --- |
| 1,700,076, 1,701,732, 1,701,762 and 1,701,816 | Among open requests of 22 s, the matcher let a request's first call go as `parent_not_found`. It doubted only the requests that left at that moment, so the true parent was rated over 0.99 when it left | Assembly remembers such calls, and doubts a request around one that is short of a call. `a_request_that_is_short_of_a_call_is_not_sure_if_one_was_let_go_while_it_was_open` |
| 1,700,462 | A request answered 175 µs after its call, and left at 0.989 because an open rival had outbid it. The rival then vanished in a restart | **Open.** The request is final before the rival's loss is known, so only its matcher can rate it lower |
| 1,700,367 | An agent died with a long request open, whose early call its linker still held. The callee stopped waiting once that host was silent, and blamed it for a call that it had shipped | A side that has ended is waited for. `a_callee_waits_for_a_call_that_a_dead_agents_linker_still_holds` |
| 401,837 | A call through a NAT had no callee, and a replica's agent stopped just after it. The margin around that stop covered the call | `a_replica_whose_agent_stopped_just_after_a_call_is_not_blamed_for_it` |
| 1,701,265 | The status had the host's watermark 3 s beyond any that it had sent, at the time of its last shipment. That is what a watermark from the future was cut down to. Which anchor put it there was not traced | `a_watermark_from_the_future_says_nothing_of_how_far_a_host_has_come` |
| 10,400,372 | An override on a lossy network took a running node for dead | `a_running_node_that_an_override_takes_for_dead_joins_again_by_itself` |

The seeds stay as plain tests. `coverage.rs` in the fault tests aims the same faults at every host in turn, so that no change of scheduling moves them out of reach.

## A slice that closed too soon

`backlogs_that_are_shipped_at_unequal_speeds_leave_traces_whole` once had 117 of 4,525 traces in pieces, for seed 74. The last agent was catching up at six times real time, a shipment each second. The slice
closed when it was 9.7 s behind, since only 10 s counts as behind. The main lane then had the present, where a trace that can still be in time keeps its deadline of 7.2 s, and gave that agent up 0.15 s before
its next shipment. A slice now stays open for up to 4 s while an awaited agent is 6.5 to 12 s behind, and that seed has no pieces. The first form asked only the main lane, and seed 73 with the same outage
still had pieces: that agent had just shipped into the slice, so the main lane saw it as queued. `a_live_window_lingers_briefly_for_an_agent_that_is_about_to_be_in_time` holds the rule.

## A true reason that the judge rejects

On a branch with one more field in each pulse, seed 1,000,054 failed because a reason blamed a prompt agent. That agent had been down for 118 ms during the very call, and had declared it.
`was_prompt` sees only gaps of over one and a half batches, and should count any restart. A rule that accepts a reason if the agent was down while the root was open was rejected by an independent review (by a model).
It excused even `agent_late`, for a restart anywhere in the root. Seed 1,700,479 then failed alike, by 196 ms. The judge now excuses only `agent_silent`, and only if a span that lacks its other side lies within 30 ms of a gap between that host's runs.
`a_restart_between_two_batches_excuses_only_silence_during_a_broken_call` plants both reasons on every trace of a run with 20 such restarts. Another review (by a model) accepted that.

## A dead agent's last report, told again too low

In seed 400,044 a next owner linked only those of a dead host's batches that had unsealed spans, and so told a progress 10 s short of its death. Calls from those 10 s then blamed it as silent.
The furthest that a quiet host has ever reached now counts. `a_dead_host_is_not_blamed_for_a_call_when_only_an_earlier_batch_is_linked_again` holds that.

## A proof from a forgotten callee

A seat that was 12 ms old, and had never met a virtual IP, took two calls of a backlog to it for outside, as their callees were sealed and forgotten. That proved their connection, and a later call on it passed as complete.
A late call now goes by its address if nearly all calls there join.

That left the root, which seed 1,000,002 then showed for a NAT on a cluster that was cut up in its sixth second. A span whose other side may be forgotten now proves nothing and counts as no miss.
At a new address it says `peer_unproven`, but only if a monitored service does such work, or each late call to a database would be marked. Both have scenes in `latecomers.rs`.
In that seed the call had been lost in a restart of 0.6 s at the start of a slice, of which the express lane knew nothing: `a_live_linker_tells_of_a_brief_restart_at_the_start_of_its_live_window`.

## Very late spans, and one dated ahead

These failed on `57777cce`, and were traced and mended there. The scenes of the first three are in assembly's `latecomers.rs`.

| Seed | Cause | Now |
| --- | --- | --- |
| 1,700,263 | A trace was dated an hour ahead, and so passed as in time | One that begins over 10 s ahead is `late`. Its date is still wrong |
| 1,700,216 | A request came 30 s late. Its call had passed for outside, and was forgotten | It says `caller_apart` |
| 1,700,111 | A host was named for a time that it had reported in an earlier view | It is not named |
| The same | Two hosts claimed an address, the true one was behind, and a request denied its call at the other. That one's agent had been down then, and an owner with a hole excused every other claimant | It says `caller_apart`. `nor_is_it_denied_because_the_other_claimants_agent_was_restarting`. The cause is read from the old run's log, and the seed was not replayed with the fix |

## Spans that were called sealed too soon

The burst on full links once denied two stored calls. The express lane told the main one of an incomplete trace's spans as it assembled that trace. Its commits were queued, the slice ended, and the trace was
fenced off. When the main lane linked those spans again, the first side of a call met its partner's stale record and was `sealed_apart`, and the second met nobody. They are now told after the commit.
`a_trace_that_a_live_windows_end_fences_off_is_not_taken_for_sealed` has lossy agents and slow disks. With the fault planted, two seeds of six showed it, and those are the test's. Starved processors hardly did, since few commits are then queued.

## The last sweeps

| Seed | Cause | Now |
| --- | --- | --- |
| 1,701,221 | A host rebooted several times in an outage. Its first answer came from a node that had been paused, and was 1.5 s off. Earlier boots were dated by it, and claimed to be within 0.5 s, so the host seemed to have reported past calls that were yet to come | They carry that answer's uncertainty too. `such_a_boot_is_dated_no_more_surely_than_the_answer_that_the_next_one_got` |
| 1,700,539 | A call that had timed out was kept for 7.2 s, in case its callee's seat was lost. It was, but the callee's host was taken over only 3 s after the horizon had gone on | A new view keeps such calls for 2 minutes. `a_callee_that_is_linked_again_after_its_deadline_still_names_the_call_that_gave_it_up` |
| 10,400,061 | The ordeal's. Its operator waited a minute for third copies, and restored the backup after every agent had stopped | Agents hold their farewell until the restore. No check changed, and a review (by a model) accepted it |

The last is a limit of any restore. Agents that shipped for a minute after the backup and then stopped for good leave the same disks as agents that died at the backup. Only an agent that is still there can tell the two apart.

## The status after a leap

With one of three nodes unplugged, cluster time leapt by 20 s, and shipments were pushed back for 1.9 s. The status waited 1.5 s for agents to follow a leap, and then showed all as 21 s late.
It now waits 2.5 s. That narrows the window and does not close it: an agent needs one answer to learn the time and another for its next batch, so two waits of 1.3 s would still show it late for a moment.
Taking the leap off the agents' ages was considered and not built. A node that starts with a wrong clock sees a leap too, and would then show a dead agent as prompt.

## Sweeps with `--exact` on `4ae32535`

Of 2,250 new seeds from 840,000, 8,400,000, 10,840,000, 20,840,000 and 30,840,000, 8 failed. None lost or doubled a span. The machine had no time for the 5,000.

| Seed | Cause | Now |
| --- | --- | --- |
| 840,560 and 8,400,544 | An agent that was 30 s late stopped. It then no longer counted as late, though its last batches were not yet in traces | Answers count it as late for 10 s more. `a_late_agent_that_stops_makes_answers_partial_until_its_last_batches_are_in_traces` |
| 840,628 | A committed trace was withheld after an unmeasured outage, and the status did not tell of it | It counts in `backlog_ms`. I first blamed a wait in the join, and then a hand-over; printing each fragment showed the commit |
| 840,613 | A late agent's new stream reported a drop before any batch. The period of loss began at its first cut, 5 s after the spans | It begins no later than the host had reached. Only the pinned scenario holds this |
| 8,400,531 | A next owner announced batches from after a clock's step, and its linker had yet to tell of the former clock. An older request was dated an hour ahead | The announcement tells it. `a_clock_that_was_set_is_told_with_the_progress_that_passes_it` |
| 8,400,712 | A timer's call waited in a long request's tree, and was a trace of its own when it was linked again | [Answers tell of unsure calls that wait](unsure-calls.md) |
| 8,400,760 | A trace is misdated by its host's step of 20 s | [A former owner restated an old anchor](clocks-at-hand-overs.md) |
| 10,840,490 | A call through a NAT was sealed before its callee's host was known. The batch with its end was written off, so its next owner announced it as open, and it seemed to vanish. That path had a rule of its own for what may be sealed, which lacked the first contact | It asks as a lone span does, for either side. `a_side_whose_end_is_never_read_again_is_not_called_missing_if_it_may_be_sealed` |

With those mends, 2 of 81 further seeds from 8,600,000 failed, and both fail on `4ae32535` too. 8,600,032 misdates a trace by an hour, and 8,600,041 shows a running agent as stopped. The first is [a matter of hand-overs](clocks-at-hand-overs.md).
In the second the agent was stopped as it started. Its greeting then carried its stream's end, ahead of four earlier streams. It now tells that end last. The cluster cannot mend this, since it does not know of streams that it has yet to hear.

## Sweeps with `--exact` from `0bbdc486` on

A seed costs about 8 CPU seconds on a loaded machine. Each hundred has 36 with faults of nodes, 40 with troubled agents, 9 operators' scenarios, 5 strains, 3 overloads, 4 outages or clashes of names, and 3 recoveries.

| Seed | Cause | Now |
| --- | --- | --- |
| 55,510,102 | Two agents began under one name. Until the first one's next batch, the second passed for its restart, with a loss of 300 µs between | A run that was surely capturing before another's last watermark does not follow it. One that began later still does for a moment, as it leaves the evidence of a restart. `a_new_run_leaves_a_period_unless_it_was_surely_capturing_before_the_last_one_ended` |
| 5,530,117 | A matcher held a call while its host's clock was set 20 s ahead. Its trace was dated by the former clock, but its deadline by the new one. It so seemed older than the hole of the late host that had served it, and passed as outside | A fragment's deadline goes by the clock that timed it. `a_call_that_was_held_while_its_clock_was_set_still_waits_for_a_host_that_may_have_served_it` |
| 530,225 and 530,402 | An agent 20 s late had only greeted when the cluster failed. It then reported a drop while its batches were pushed back, and the period of loss began at its first cut | Before any watermark it begins at the host's first word. `a_drop_before_any_watermark_reaches_back_to_the_hosts_greeting` |
| 55,530,151 | One of three agents under a name was 4.8 s late from its start, and the others seemed to report for it. Its calls through a NAT passed as users'. So did calls to its own address: one that was given up, and others in the moment between its first batch and its linker's progress | The spans of the 7.2 s after such a greeting wait until their deadlines. An agent that is later still is only noted behind a NAT, as before. The first form kept only a name's last greeting, which the others' changing addresses moved past the first calls. `a_clashing_agent_that_has_only_just_greeted_is_waited_for_behind_a_virtual_ip` and the two beside it |
| 55,530,403 | One of two agents under a name was cut off, and then served its first calls, behind a NAT. Its hole counted only for the services that the name was known to run | Behind such an address it counts as a silent host's does. `a_silent_clashing_agent_may_be_behind_a_virtual_ip_whatever_the_others_run` |
| 550,323 | An agent 30 s late lost its spool with its first batches in it. Its stream had only greeted, so no period lay between that and the next | A greeting counts as a stream's end, unless the next run began within a second of it, as agents under one name do. `a_stream_that_only_greeted_leaves_a_period_if_a_later_run_has_the_hosts_first_batch` |
| 77,710,003 | One of two agents under a name was cut off, and its clock was 64 ms ahead of the other's. Its hole began at its last watermark, but was dated by the other's clock. A call through a NAT that had ended in between passed as outside | The hole begins by the silent agent's own clock. `a_silent_ones_hole_begins_by_its_own_clock` |
| 77,710,015 | One of three agents under a name was cut off, and another was 4.8 s late. The status held the silence against the host's last linked batch, so for 4.8 s the host was prompt after each batch of the late one | It goes by the agent that has come furthest. `one_stays_silent_at_each_batch_of_a_third_that_is_late` |
| 77,720,017 | An agent was cut off with a request that had been open for 12 s. The other agent under its name reported on, so the host's record of that request was dropped as if it were in a trace | It is kept while the agent is missed. Only the pinned scenario holds this |
| 77,720,116 | One of three agents under a name came back. A linker that had heard only it and one other missed nobody, and passed on their watermark. The third was 4.8 s late, and calls of that time were denied. Why the linker's list lacked the third is not traced | **Open.** It fails on `f84effea` too |

Each run had the fixes that the ones before it had called for.

| Seeds of each family from | Run | Failed |
| --- | --- | --- |
| 510,000, on `0bbdc486` | 1,083 | 5,510,263, 5,510,405 and 55,510,102 |
| 520,000 | 423 | None |
| 530,000 | 1,171 | 530,225, 530,402, 5,530,117, 55,530,151 and 55,530,403 |
| 540,000 | 281 | 5,540,037 and 5,540,131 |
| 550,000 | 1,725 | 550,323, and nine recoveries whose spans were stored under other ids, after `34347a43` salted more of them. Two of those, 95,550,400 and 95,550,751, passed only once that was [taken back](bugs/A31-copies-share-span-ids.md) |
