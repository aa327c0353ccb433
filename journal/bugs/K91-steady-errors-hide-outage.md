# K91: steady errors hide a new outage

- **Found by:** an independent tester (a model).
- **How it showed:** 59 new failures of every checkout were left out, behind 893 steady ones.
- **Cause:** A rise with under a tenth of the worst party's failures was dropped, even if those were steady.
- **Fix:** From 30 failures on, a rise is measured only against other rises.
- **Test:** `steady_errors_do_not_hide_a_new_outage` in `crates/3-serve/api/tests/api/culprits.rs`.
- **Cost:** None measured.
