# K409: a dead consumer's incident came after 90 s

**Found by** an independent tester (a model).

**How it showed.** The incident came after 80 to 90 s, and on a young cluster was over 13 s later. After 140 s a short overview was `calm`.

**Cause.** A backlog had to begin within the period and last 15 s there, which the short look seldom holds. Later it filled its own baseline.
The early end was [K264](K264-incident-forgets-its-harm.md)'s wrong date.

**Fix.** Its onset may lie in any earlier step, provided that the period's messages are missing too.

**Test.** `a_dead_consumer_shows_in_a_short_period_however_long_ago_it_died`.
