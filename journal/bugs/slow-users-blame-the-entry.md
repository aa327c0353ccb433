# Users on slow links get the entry named surely

- **Found by:** an independent tester (a model), on real services.
- **How it showed:** 40% of one route's bodies took 0.9 s to arrive, and the headline was "edge adds 44 ms to the average request", sure.
- **Cause:** a span runs from its request's first packet, so the wait for the body is the entry's own time.
- **Fix:** records do not say when a request was whole, so it hedges where users are a likely cause: at an entry that passes each request on, and where only some uploads are slow.
- **Cost:** a proxy at the entry that really is slow is hedged too.
- **Left:** an app that faces users itself, and whose downloads or all of whose uploads slow down.
- **Test:** `an_entry_that_may_be_waiting_for_its_users_is_not_named_surely` in `crates/3-serve/api/tests/api/culprits.rs`.
