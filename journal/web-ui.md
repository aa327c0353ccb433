# The web UI and the API under it

**No build step.** `cargo install` must work with no JavaScript tool, so the choice was a committed bundle or plain
modules. A bundle cannot be reviewed and drifts from its source. Plain modules cost a framework's diffing: a view is
drawn afresh on each refresh ([how that keeps out of the reader's way](ui-honesty.md)). No framework was tried.

**One source of types.** Routes and their OpenAPI description come from the same Rust definitions. A test holds real
answers against the description, and the UI is type-checked against types made from it. Sentences such as the finding
are made on the server, so the terminal and the UI cannot disagree.

**Captured text.** Names come from traffic. One function makes all elements, from text nodes, and the page's policy
requires Trusted Types, so a later slip into `innerHTML` throws instead of running.

**Big traces are sent whole.** Cutting on the server needs rules for what to keep, and a cut trace cannot be searched
for its next error. 40,000 spans are 21 MB before compression and open in about 0.8 s, because only the rows in sight
exist. The two sides of a call share a row, which halves height and depth and puts a timed-out callee on the very row
of the call that gave up. Indentation starts from the shallowest row in sight, so depth 200 is readable.

**The map draws about 30 services.** 380 labelled boxes do not fit a screen, so it shows where failures begin, the way
there, and on request one service's neighbourhood. The first drawing (commit 1da5b06) joined boxes directly; in a
screenshot, an edge passing behind `payments` read as a call to it. Edges that skip a column now get a lane there.
Marking the service with most first failures painted a calm fleet's busiest service red, so it also takes 0.5% of that
service's requests.

With an incident in all 25 ledgers of `marrowgate`, the drawing showed seven and gave no sign of the others. So a grid
now holds all 380 names on one screen, and a box counts its undrawn callees. Around `gateway`, the first callee's own
callees had taken the whole second ring, in a tangle; neighbours now take turns.

**A service that is no entry point.** "Checkout is failing" invites typing `checkout`, which in the demo lies behind
`gateway`, and the page said only that no request entered there. Roll-ups by every service that a request passes would
multiply their cells about eightfold, and were not built. Two searches instead find the entry points that lead there.

**Metrics use the classic text format.** OpenMetrics through `prometheus-client` came first (commit 1da5b06), but
`promtool check metrics` 2.42 reads only the classic format and reported every counter as having no help text.

**The newest seconds read as a recovery.** In a screenshot taken in the middle of an incident, the 99th percentile fell
from 1.2 s to 70 ms at the chart's right edge, because only the quick requests of those seconds were final. Ending the chart
earlier would hide the start of an incident for as long, so those steps are faded instead.
