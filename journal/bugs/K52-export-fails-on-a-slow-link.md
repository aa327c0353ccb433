# K52: `export` could not finish over 3 Mbit/s

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** After 61 s and 22 MB it had written no trace.

**Cause.** The client's 15 s covered the whole answer, and a page was 7.5 MB.

**Fix.** The 15 s now apply to the head and to each further piece. Halving the page after a time-out was the other choice; it would have helped the export alone, and thrown away what had arrived.

**Test.** `a_page_may_take_any_time_as_long_as_it_keeps_coming`, on a clock that moves by hand.
