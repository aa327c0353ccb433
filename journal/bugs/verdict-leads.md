# Leads on verdicts and incidents

**Found by** independent testers (models), each once or by reading.

| Lead | Outcome | Test |
| --- | --- | --- |
| A slight slowdown headed a period in which another service kept failing in bouts | Harm faded in each pause. It now fades only once it has outlasted its longest pause | `failures_that_come_and_go_do_not_give_way_to_a_slight_slowdown_in_their_pauses` |
| A lasting rise to 1.2% of failures was "over" after 14 s | It no longer shows, since [K264](K264-incident-forgets-its-harm.md) | `a_lasting_rise_to_about_one_percent_keeps_it_going` |
| Another service's hedged accusation kept a mended one's incident open | Likewise | `a_fixed_service_is_cleared_while_another_is_accused_with_a_hedge` |
| A slowdown that turned into failures stayed `slow` | Its incident says `failing`, and Alertmanager hears that at the next repeat. A webhook hears only of the beginning and the end | `a_slowdown_that_turns_into_failures_says_so` |
| In a file, an error with status 0 and no `outcome` was read as a timeout | By reading: only if it has no `resp_bytes` either, which is how that format writes a timeout. The manual now says so | – |
| Calls amid a request's work made sure traces inexact | The same kind as [K282](K282-calls-amid-work.md). Its own load was not run again | – |

[K265](K265-notices-hold-each-other-up.md) has the refused notice, [K562](K562-no-alert-for-a-dead-service.md) the exemplars, and [the operator's leads](operator-leads.md) those on backups and the chart.
