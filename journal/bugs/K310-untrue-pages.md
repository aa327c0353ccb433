# K310: pages stated what was untrue

**Found by** two independent testers (models), who held the pages against an export.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An id "was never seen" while agents were silent | The cause ignored coverage | It is "not found so far", with the reasons |
| `request_id=ID`, `request_id:ID`, `[ID]` or a ULID in lower case was never seen | Only the top box cleaned an id, and little | The API seeks each spelling, so the form and the commands do too |
| The blamed release led to its roll-back | The link had no time | It has, with five minutes before |
| Links dropped labels; a service's page and the marks ignored them | Only the period was passed on | Links keep them, both apply them, and Incidents says that it does not |
| The "slowest" statement took 16 ms, where one took 3.2 s | It read the 200 newest traces | It reads the 200 slowest and an even sample, each with its weight. No span outlasts its root, so it knows when the slowest is exact, and otherwise shows `≥` |
| A service's Traces, Failed and Slowest were of whole requests | The index knows nothing else | `side` has the search read its candidates and judge the one span |
| Paging ended early, or skipped 1,900 rows | The period moved; 100 rows were drawn | The next page has a fixed period; all rows are drawn |
| The page found more than the export | It always sent `related` | It says so, and can leave them out |
| An instance lacked the requests that timed out on it | Only labels knew callees | Both use the same terms |
| The old version had the failures of an earlier try of the new | A retry met both | The set before has no request that met the new one |
| "No request without" a label, though there were 1,960 | The entry point was chosen by one set | It must have both |
| A second subscriber's copy was "redelivered" | Any second delivery to a service was | Only one to the same instance, or after a failure |
| A consumer's heading had the whole tree's size, and was green beside an unsure send | It did not tell the two apart | It gives both sizes, and names the doubt |
| 0.9995 was "100% sure" | Confidences are stored to a thousandth | None is shown as over ">99.9%" |

A mistyped label keeps a field in which to mend it, a release's time may be typed as it is printed, a 4xx has its status in the list, a send with no consumer says so, and a phone keeps the menu and the marks.

A colon with no space parts a name from its id only if the name's last word says so, since `paid:7` may be an id and must not find `7`. Other text with a colon,
a space or `=` that finds nothing is told to give the id alone.

**Tried in vain.** Excluding the new version with the comparison's existing condition, which looked only at instances of the old one. The browser's test still showed 33% failed.

**Tests.** `truthful.test.js` and `silence.test.js` in `ui/tests`, in Chromium.

**Cost.** A service's page searches for its slowest traces. A search with `side` reads up to a million spans, and says if that was too few. A phone has no bars in a trace.

[K750](K750-a-copied-search-has-no-time.md) and [K751](K751-releases-names-overprint.md) are two smaller faults from the same report.
