# K33: a follower that retention overtook said nothing

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** `export --follow --out -` with a stalled reader skipped 4,900 to 7,900 of 11,973 spans and went on. When the reader left, it exited 0.

**Cause.** The gap was only noted for a check at the end, which a follower never reaches.

**Fix.** A follower that writes a file stops before the page that follows the gap, closes the file and exits 1, as the manual said. The OTLP follower at first only logged the gap and went on, which another independent tester (a model) held against the manual. It now saves its place beyond the gap and exits 1, so that a
restart goes on.

**Test.** `a_follower_stops_where_retention_has_overtaken_it` and `so_does_one_that_sends_to_a_collector`.
