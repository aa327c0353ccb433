# K586: one pause beside a rare tail took the all-clear

**Found by** an independent tester (a model). `1cf00ac1` had kept it, and [the first fix](K583-signs-that-were-asked-too-strictly.md) did not help.

**Cause.** The pause made the share of slow requests rise, and two strays of the usual tail then passed for two more pauses. The first fix asked more only if at least one stray was expected,
and one of the two tests that find stalls always expected none.

**Fix.** Without their largest pause, the slow requests must pass the one test of change by themselves, which allows for a short or lucky baseline. A hint will do if that pause holds under half of the excess.
Stalls of over a second that there never were still need only come twice.

**Tried in vain.** Giving a pause every request that began during it. One request of 3 s then hid a slow instance (seed 4756). A pause now has only those that it held to its end.

Calm overviews of 30 drawn runs, at 40 requests a second. Each cell is before / now. One pause was tried at four times.

| Share of the usual tail | No pause | One pause, at the worst time | Three pauses |
| --- | --- | --- | --- |
| 0.02% | 30 / 30 | 17 / 30 | 0 / 0 |
| 0.05% | 30 / 30 | 17 / 30 | 0 / 0 |
| 0.1% | 29 / 29 | 17 / 29 | 0 / 0 |
| 0.3% | 27 / 27 | 23 / 26 | 1 / 1 |
| 1% | 29 / 29 | 29 / 29 | 24 / 24 |

**Tests.** `nor_do_those_that_are_too_rare_to_be_expected`, `beside_a_rare_tail_one_pause_keeps_it_and_three_do_not`.
