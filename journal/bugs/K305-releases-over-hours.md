# K305: over hours, a roll-back was missing and releases were misdated

**Found by** an independent tester (a model). In six hours, a roll-back 70 s after its release was not listed, and the three oldest of 12 releases were 80 to 100 s early.

**Cause.** Absences were sought in 120 coarse steps, and only the newest eight beginnings were dated again.

**Fix.** `releases/timeline.rs` reads again, in shorter steps, every step in which a version appears or a service runs several, until those are one second long.
Releases are then sought in that one timeline. After 160 looks or 500,000 cells the answer says that it is partial.
Releases also take labels now, so that a namespace has only its own.

At one second the old rule alone, 12 missed requests at the version's mean share, would take each pause of a small canary for an absence once that canary
takes over. So an absence must also be ten times the upper quartile of the pauses near it.

**Not chosen.** Looking only into steps whose shares differ from their neighbours'. By reasoning, it misses a version that comes and goes equally often in each.

**Tests.** `releases.rs` in the API's tests.

**Cost and what is left.** A service that always runs two versions costs one more roll-up for each 1,000 s. A version that is back within 10 s has no second release.
