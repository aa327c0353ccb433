# Lasting timeouts get the caller named surely

- **Found by:** the shop's scoreboard, on a machine so busy that Express had timed out since the run began.
- **How it showed:** "nginx is where 100% of 504 failures began: it gives up on calls that are as quick as ever", for calls of 6 s that usually took 1.5.
- **Cause:** the usual time included the earlier timeouts, so a timeout was within its spread.
- **Fix:** calls that were given up are left out of it.
- **Cost:** none measured.
- **Test:** `earlier_timeouts_do_not_make_a_timeout_a_usual_time` in `crates/3-serve/api/tests/api/culprits.rs`.
