# A page that is never wrongly green, and keeps out of the way

A walk through `5aeb9ab` in Chromium found 14 ways in which the UI said something untrue, and a dozen in which it hindered.
Ten of the 14 were the server's, and went with the model of blame. This entry is about the page.

The same script, on the simulated shop, on a busy machine:

| | `5aeb9ab` | now |
| --- | --- | --- |
| the answer changes while the cursor is in a field, or the pointer on a chart | not shown after 12 s, with no sign | shown |
| the same, in a period that ends in the future | not shown | shown |
| the node hangs | first sign after 33.3 s | 6.1 s: the 3 s rest, and 3 s of waiting |
| typed filters, after a refresh or a new period | erased | kept |
| two pages older, then a new period | begins 2 s before the newest | the newest |
| sorted by duration | 1.14 s first | 2.4 s, the period's slowest |
| Back, from 2,319 px down a list | 0 px | 2,319 px |
| five ticks, zoomed in on 60 µs | "400 ms" five times | 400 ms, +15 µs, +30 µs, … |

## Refreshing under the reader

A view is drawn afresh, so the old page held a refresh back while anything was in use. But a resting pointer is how a page on a wall
is left. Only the last of these options was built.

- **Only say "paused".** Honest, but the page would still be blind through an incident.
- **Patch the old tree from the new one.** Every handler closes over its answer, so patched nodes would act on old data.
- **Copy the fields' text and cursor to the new form.** It closes an open list of suggestions, and breaks an input method's composition.
- **Never take the form out of the page,** and replace the blocks around it. A refresh has the same address, so the form cannot have changed.

The chart's read-out needed one line: Chromium sends `pointerenter` to an element that appears under a still pointer.
Selected text and a held button cannot be carried over. They still pause the page, which says so at the foot, where nothing shifts,
and loses its green until they end.

## Back

Restoring the scroll position alone is not enough: "the last 15 minutes" has other traces by then, so the same pixel is another row.
The last 12 views are kept as they were left, by history entry, and a live one is reloaded at once, without its green meanwhile.
A kept form would show what was typed to leave it, above results that were not so filtered, so it is reset.

A new period takes the typed filters with it instead of merely keeping their text, for the same reason.
Any change of the address drops the page cursor, which had been a special case of the search form alone.

## Green

The server's `calm` is needed for green, but not enough: the page also needs fresh figures and no note of partial coverage.
An unsure verdict has a dashed frame and a label in words, so nothing rests on colour. The verdict's `confidence` is a grade and no
probability, so it is not printed. A trace's is a probability, and is. "Complete" lost its green, since a complete trace may be wrong.
Search lists do not show a trace's confidence: it is in a segment's bodies and not its rows, and a list would have to read every trace.

## What the check in the browser found in the server

Running each case again through the page, after the new model had landed, found five that were still untrue. Four were mended there:

- From a file, a dead agent left 35% of traces incomplete under a green headline. Files give other reasons than a cluster does.
- A slowdown that began 30 s into the stored time was calm 6 minutes later. One that began 90 s in was named.
- A search inside a past silence had no banner, although the overview and the map had.
- A period that held only a spell's last 5 s had no example.

The fifth: with the gateway's agent silent, "Failed 65.2%" in the ledger's spell. `agent_silent` does not say which side of a call is
missing, and a roll-up takes any call with no callee to explain it. So of the traces without a caller, just those with a timeout
counted as requests. The first idea, to let no timed-out call explain it, would hide every request that fails because a callee's host
has died: the two traces look alike. Only the assembler knows the side. Under partial coverage the tile reads "Failed, of those seen".

## Smaller choices

**A runner-up** used to open another trace, which by definition lacks the call in question. The page now fetches both, and draws the
call under its rival parent at its own time, so one sees whether it fills a hole or doubles a call.

**Suggestions** are made in the page from the lists of names, only after an empty result. One function serves all four views.

**Reversed times** are swapped, not refused: two times can only mean one period.

**Tests** of refreshing stop the page's clock and move it by hand. The first test of a detached trace's start passed on `5aeb9ab` too,
because its two traces lay too far apart to be linked. It now also checks that they are.
