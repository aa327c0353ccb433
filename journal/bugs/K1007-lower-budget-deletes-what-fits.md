# K1007: a lower disk budget deleted traces that fitted

**Found by** an independent tester (a model).

**How it showed.** All traces took a twentieth of the new budget, and over half of the failed ones were deleted.

**Cause.** The segments' limit was the budget less all bytes of parcels, also of those that the leader would expire a moment later. Two loops each decided from their own half of the account.
Two more mistakes were of this kind. Thinned segments were dropped to make room for others that were too old anyway. And with no segment, parcels counted as one copy.

**Fix.** `Allowance`, in the catalog, gives both limits from one state. Each counts only what will stay of the other kind, so the order of the two loops does not matter.
Parcels also use what segments leave free. Held to a tenth, they were deleted beside an empty budget.

| Option | Why not |
| --- | --- |
| Expire parcels first, and plan segments only then | A leader that lags or changes brings the race back |
| Give segments nine tenths, always | A cluster with no SDKs would lose a tenth of its traces at the upgrade |

**Cost.** A cluster with many SDKs' spans fills more of its budget than before. While a member still runs 0.3.0, parcels keep to their tenth, as that node would delete traces for the rest.

**Tests.** In the catalog, `parcels_use_what_segments_leave_and_never_take_over_a_tenth_from_them`, `parcels_count_with_all_their_copies_though_there_is_no_segment` and `neither_kind_gives_way_to_what_is_too_old_of_the_other`.
In the store, `no_failed_trace_goes_to_make_room_for_what_is_too_old_anyway`.
The seeds from 900,000,000 have SDKs. With the old limits planted again, all four of the first 24 that lower the budget failed, two of them by captured traces too.
