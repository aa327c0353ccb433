# K800: a period that was edited in a search's address was undone

**Found by** an independent tester (a model), in the fix of K750.

**How it showed.** After `since=30s` was changed to `since=1h` in the address, the page searched the same 30 s as before.

**Cause.** An edited address has no state in the browser's history, like a copy, so its `searched` took the period's place.

**Fix.** `searched` also holds the `since` and `until` that it stands for, and counts only while the address has those.

**Test.** "a period that is edited in a search's address is the one that is searched", in `ui/tests/truthful.test.js`.

**Not changed.** A copy of a live search also finds the requests of its period that became final later. On the demo those pushed two thirds of the first 100 rows to the next page.
