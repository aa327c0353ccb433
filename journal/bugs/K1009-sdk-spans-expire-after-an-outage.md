# K1009: a day after an outage, SDKs' spans expired early

**Found by** an independent tester (a model).

**How it showed.** After an outage of 8 h, spans were gone three hours into a retention of six. The captured traces of that minute stayed.

**Cause.** A parcel was stamped by retention's clock, which lags by a leap for a day and then catches up. Segments are stamped by the wall clock.

**Fix.** From level 6 a parcel is stamped as a segment is, and both age by one rule, `Due`. Each parcel is also judged by its own stamp: one that was too old took all earlier ones with it, whatever theirs were.

**Cost.** Replay must give the same state, so the stamps change only once the upgrade is finished. A parcel that came before that, within a day of an outage, keeps its early stamp.

**Test.** `a_parcel_is_as_old_as_the_traces_of_its_time_once_an_outage_is_believed`.
