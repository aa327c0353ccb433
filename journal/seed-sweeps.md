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
| `e7ad635` | 2,300 from 400,000 | 2,300 from 1,700,000 | 400 from 10,400,000 | The nine [below](#open) |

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

Seeds that strike nodes print untrue reasons, and do not fail by them. 620,023 and 3,300,169 were such. About 2% of the runs on `94fd5bf` printed one. [The commonest causes](bugs/untrue-reasons-after-node-faults.md) are mended.

## Open

None of these was traced to its cause, and no fix was tried. All nine also fail before the fixes for short cuts. None lost, doubled or changed a span. Another 40 lines of that sweep printed an untrue reason.

| Seeds | What the checker found | Expected to fail |
| --- | --- | --- |
| 1,700,076, 1,700,462, 1,701,732, 1,701,762 and 1,701,816 | One to six times, a complete and sure request lacks a call that the matcher let go. All five restart an agent repeatedly | `known_issue_no_request_is_sure_without_its_call_beside_an_agents_restart` |
| 401,837 and 1,700,367 | One trace calls a prompt agent silent, beside an emptied spool or a reused address | `known_issue_no_prompt_agent_is_called_silent_beside_a_reused_address` |
| 1,701,265 | One status shows an agent that is behind as prompt, after restarts and a cut | `known_issue_an_agent_that_restarts_in_a_cut_is_not_shown_as_prompt` |
| 10,400,372 | After an override on a lossy network, a running node says that it was removed, and the audit never gets its status. The ordeal may expect too much | `known_issue_an_override_on_a_lossy_network_leaves_every_running_node_serving` |
