# K81: a healthy service is slow after an outage

- **Found by:** an independent tester (a model).
- **How it showed:** "web adds 30.9 ms", sure, eleven minutes after a recovery. A minute of quick 404s did the same.
- **Cause:** The quickest steps were taken for usual, and failed requests skip work.
- **Fix:** A step whose share of troubled spans is 15 points above the least is never usual.
- **Test:** `quick_errors_do_not_make_the_recovery_slow` in `crates/3-serve/api/tests/api/culprits.rs`.
- **Cost:** None measured.
- **Still open:** a fall-back that answers quickly and with success still sets what is usual.
