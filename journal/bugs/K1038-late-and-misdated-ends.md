# K1038: an incident's end came late, and its dates were wrong

**Found by** an independent tester (a model).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With a new leader every 25 s, an end was dated up to 71 s late, or did not come in 137 s | A new leader took its own start for the harm's last moment, and began the proof anew | Each round stores its proofs of recovery and its suspicions in the catalog, from level 6 | `changing_leaders_neither_delay_nor_misdate_an_end` |
| A dead cache that no user felt was dated 16 to 28 s late | With no entry to date it by, it began with the first hot step of the look that declared it, 22 s after it was first seen | It begins after the last calm step | `failed_calls_that_nobody_feels_are_dated_from_their_first_step` |
| An incident outlasted a lifted firewall rule by minutes | The callee's requests stayed open until its keepalive, and open requests count as harmed | Where all callers have agents, requests that none of them waits for do not count. Nor do they accuse a service that answers again | `it_ends_though_requests_that_nobody_waits_for_stay_open` |

**Cost.** The round's entry in the catalog's log grows by about 200 bytes for each incident.
