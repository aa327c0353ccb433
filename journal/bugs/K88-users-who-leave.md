# K88: users who go away get a healthy system accused

- **Found by:** an independent tester (a model).
- **How it showed:** A sure `search does not answer in time`, with 4% of users leaving within 30 ms of a 60 ms request.
- **Cause:** An abandoned root counted like any failure.
- **Fix:** If the entries' abandoned requests were shorter than those that were served, their timeouts accuse nobody.
- **Test:** `users_who_go_away_accuse_nobody` in `crates/3-serve/api/tests/api/culprits.rs`.
- **Cost:** None measured.
- **Still open:** they count as failed, though [the mood is calm](A68-heavier-mix-and-users-who-leave.md), and each trace still names a `timeout`.
