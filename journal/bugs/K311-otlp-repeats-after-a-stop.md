# K311: after a clean stop, an OTLP export sent spans again

**Found by** an independent tester (a model). With a collector that took 1 s a request, SIGTERM gave "stopped after 0 spans" though 7,200 had arrived, and the next run sent them again.

**Cause.** The state knew only whole pages. A stopped run went on for 5 s to finish its page, and gave all of it up if that was too short.

**Fix.** A delivery takes its answers in order, and always knows how many traces are done. A stopped run sends only the rest of its current trace, and saves the ids of those
that it has sent of the page. The next run skips them. The same holds when a collector fails within a page.

**Not chosen.** A count in place of the ids: retention may change the page. Small pages: each costs the cluster a query.

**Test.** `a_run_that_is_stopped_within_a_page_sends_nothing_twice`.

**Cost and what is left.** One slow request now holds up the sending beyond the next three. Requests with no answer 5 s after the signal are sent again.
