# The all-clear must be earned

`calm` used to mean that no detector had accused anybody. Each detector has exemptions, so that it accuses nobody wrongly,
and whatever passed them all got an all-clear with confidence 1. Testers found eight ordinary incidents that did.

| option | verdict |
| --- | --- |
| a detector for each incident | the ninth would pass too |
| looser detectors | more sure and wrong culprits, which is the worse harm |
| one guard on each entry's raw figures, which accuses nobody | chosen. A false alarm costs only an `unknown` that says what is unusual |

The guard is `blame/src/unusual.rs`, and what is missing from a period is `Pulse::blind_spot`. Where the records do show
the culprit, the detector's own mistake was mended too (K73, K74, K75, K78).

The thresholds were chosen by reasoning and checked on the testers' incidents. They are not fitted.

- Only spans that went well set the usual duration and rate. Otherwise an outage's quick errors make the recovery look slow.
- The usual rate is the lower quartile of the earlier steps, so a burst that has passed is no loss.
- Against distant samples only the rate of all requests is compared, and it must fall to 4%. Traffic has its day and
  night, and routes are retired. So an entry that vanishes silently beside a living one is forgotten after 15 minutes.
- A rise in failures cannot be proved against a sample of eight requests, so an entry that fails half the time is
  unusual whatever came before.
