# All-clear while a route that is always slow becomes many times slower

- **Found by:** an independent tester (a model).
- **How it showed:** a route that usually takes seconds took several times as long, and the overview was `calm`.
- **Cause:** whatever usually lasts 3 s was taken for a long poll, and its time was ignored however it changed. So was
  a list like `GET /calendar/events` that usually lasts 100 ms.
- **Fix:** an entry that only its length or only its name marks as a poll is unusual once it takes twice as long, beyond chance, or stops answering, and the headline gives
  its times. A database's query is no poll, so one that slows like that counts again, and its database is named.
- **Tried:** counting HTTP methods again too, with a hedge. A poll whose events dry up was then accused, and its added seconds hid a real
  slowdown elsewhere.
- **Cost:** a long poll with no telling name gives `unknown` when its events dry up. `probes_and_polls_neither_hide_nor_invent_trouble` wanted
  `calm` for one that went from 5 s to 30 s, which are this bug's own records. It now wants that of a named poll, and nobody accused of the other.
- **Test:** `a_route_that_is_always_slow_gets_no_all_clear_when_it_becomes_far_slower` in `crates/3-serve/api/tests/api/all_clear.rs`.
