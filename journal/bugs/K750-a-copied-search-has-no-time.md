# K750: a copy of a search's address showed other requests

**Found by** two independent testers (models), in a browser.

**How it showed.** The page said "As of 12:00:03", but its address had `since=30s` or no time at all. Whoever opened it later searched another period.

**Cause.** Only turning a page fixed the period.

**Fix.** A search whose period moves adds the times of its answer to its address, as `searched`. An address that arrives with them, and has no state in the
browser's history, takes them as its period. Links drop them.

**Not chosen.** Writing the times as `since` and `until`. The next search, "As of" and a reload would have stayed in the past, and so would the overview
that the menu leads to.

**Test.** "a search's copied address keeps its times, while the search itself moves on", in `ui/tests/truthful.test.js`.

**Cost.** A bookmark of a search is fixed too, until a period is chosen. Searching again adds a step to the history.
