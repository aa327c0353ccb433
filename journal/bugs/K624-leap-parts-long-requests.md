# K624: a leap of the clocks by an hour parted long requests

**Found by** a variant of [K607](K607-restart-in-a-cut.md)'s test, on a lead of an independent tester (a model).

**How it showed.** Six traces were pieces, with `never_claimed` or `sealed_apart`.

**Cause.** A fragment that nothing has claimed for 16 minutes is taken to be in a cycle. Its age went by the horizon, which leaps with cluster time.

**Fix.** From one sweep to the next a fragment ages by about four minutes at most.

**Test.** `a_leap_of_the_clocks_by_an_hour_parts_no_long_request`, seen to fail first.
