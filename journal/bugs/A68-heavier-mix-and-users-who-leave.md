# A68: a heavier mix surely named the database, and users who left took the all-clear

**Found by** a reading of this journal (by a model): both were rests of K88 and K89.

**A heavier mix.** Under one entry, heavy queries went from 5% to 50%, each as quick as ever. Nothing in the records says what was asked for, so a database
that is slow for more of the same statements looks alike. The verdict now hedges if the slow spans take no longer than many did before, and the rest are still quick.
To accuse nobody was dropped: users do wait seven times as long, and no incident would tell of that.

**Users who leave.** Any 1% of failures withheld the all-clear. Those who give up sooner than others are served now count only if their share has risen. Their requests are still failed ones in the totals.

**Tests.** `more_of_the_heavy_work_that_it_always_had_makes_a_culprit_unsure`, `users_who_leave_as_often_as_ever_keep_the_all_clear`, `users_who_go_away_accuse_nobody`.
