# K1034 to K1037: an incident was judged by the head of the ranking

**Found by** an independent tester (a model).

| Id | How it showed | Cause |
| --- | --- | --- |
| K1034 | Beside a slowdown's warning, an unrelated service failed every request for 90 s and paged nobody | While any incident went on, every hedged suspect was taken for its echo |
| K1035 | A slowdown that became an outage stayed a warning beside a larger incident | Only the first of the ranking, and only a sure one, could get graver |
| K1035 | With a new leader every 25 s, Alertmanager never got the critical alert | It went out only with a repeat, whose timer began anew with each leader. A webhook never got one |
| K1036 | Half a second of another service's failures made a slowdown critical | The watch took the overview's mood for the culprit's own |
| K1037 | Of ten failing services, two were named to nobody | The ranking was cut at eight before those with incidents were taken out |

**Fix.** `alerting/src/echoes.rs` has the one rule for when rank matters: only between services that harm the same entries or whose calls lead to each other, and a warning never stands in for an outage.
Declaring, revising and `(other)` all go by it, and each suspect has its own timer. A suspect fails by its own symptom. The watch's ranking has up to 256 parties.
A graver severity, or a new name in `(other)`, is a new edition of the incident, and the catalog records which edition each receiver has. A new leader repeats alerts at once.

**Cost.** A webhook can get more than one `firing` notice for an incident. A look takes longer while very many services are in trouble.

**Tests.** Four in `drawn/unsteady.rs`, from `a_hedged_outage_is_declared_beside_a_warning_on_its_own_route_or_another` on, and `a_slowdown_that_becomes_an_outage_is_told_as_critical_however_often_leaders_change`.
