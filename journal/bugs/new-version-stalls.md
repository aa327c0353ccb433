# A route's new version stalls, and keeps the all-clear

- **Found by:** an independent tester (a model).
- **How it showed:** `calm` for minutes after `/v1` became a `/v2` of which a few answers took seconds.
- **Cause:** stalls were held only against the method's own past, and it had none.
- **Fix:** a method that has taken over another's requests is held against that one's past too. A namesake is preferred. Under another name, it must have more stalls than every route that has lost requests.
- **Also found:** a renamed route's mean was held against its whole service's, so the harmless release of a slow route gave "take 125 ms, against 52.5 ms before". It uses the same forerunners now.
- **Tried:** asking for a clear fall in the namesake's requests missed a release to half the users, once the whole period diluted it.
- **Cost:** none measured.
- **Test:** `a_routes_new_version_is_held_to_the_stalls_of_the_old` in `crates/3-serve/api/tests/api/all_clear.rs`, seen to fail first.
