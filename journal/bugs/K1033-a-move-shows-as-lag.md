# K1033: a move of hosts showed as 10 to 21 s of lag

**Found by** an independent tester (a model).

**How it showed.** After a drain, `lag_ms` climbed to 20 s while every trace was final within 4.6 s. Overviews were partial, and gave no all-clear.

**Cause.** An heir links a host's old batches again, and dates them as linked now. A call in one that waited for its open request then passed for a span that was linked late.

**Fix.** An owner that hands a host over notes the spans that it had been given in time and could not lend. They count as no lag for the heir, as they did not for it. In the same scene the lag now stays under 1 s.

**Not taken.** Excusing every batch that was once linked in time. After a crash those also hold spans that are truly overdue, and answers must say so. So a lost node's long requests can still show as lag, until they become survivors.

**Cost.** A list of ordinals in the checkpoint, which 0.3.0 passes over.

**Test.** `long_requests_of_a_host_that_moves_are_no_lag`.
