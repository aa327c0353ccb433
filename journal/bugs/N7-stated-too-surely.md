# N7, N15, U23, N19, N11, N13, N20: rare answers are stated too surely

**Found by** the project's own tests, benchmarks and reviews. These are still open, and no fix has been tried since 0.3.0. The causes are the likeliest ones.

## N7

**How it shows.** Another tracer's return probe on a TLS library can kill a service that also has the agent's uprobes.

**Cause.** The agent does not look for such probes. The manual warns of it.

**Test.** There is none yet.

## N15

**How it shows.** Until `finish-upgrade` from 0.2.0, traces are stored without `unproven` and their notes, so guesses pass for facts.

**Cause.** The older format has no place for them, and the trace's confidence is not lowered instead (`pipeline/src/seal_stage.rs`).

**Test.** There is none yet.

## U23

**How it shows.** On a starved machine, callees denied stored calls in two runs, 10 and 59 of them. It has not come again.

**Cause.** Not traced.

**Test.** There is none yet.

## N19

**How it shows.** On an overloaded worst day of an earlier release, 12% of failures were put on a service where they cannot have begun. It has not been measured again.

**Cause.** Not traced. A later fix may have ended it.

**Test.** `reqpath bench --worst-day`.

## N11

**How it shows.** A sure culprit can still be wrong, as when a service fails outright at the moment that its optional callee dies. Five of the last 10,000 drawn scenes had one. All five are fixed, and the last 2,000 had none.

**Cause.** Sure is the default, less a rule for each scene that has failed.

**Test.** `SCENES=FROM..UNTIL` for `no_scene_has_a_sure_wrong_culprit_an_all_clear_during_harm_or_an_early_end`.

## N13

**How it shows.** Until a method's first call after a response has come, its requests can be sure without it, from its process's third on. That matters if such calls are rare or come seconds later.

**Cause.** A process's youth is counted in requests, and not in seconds (`link/src/track_record/worst_case.rs`).

**Scene.** `traces/requests_are_sure_without_their_late_calls`. One run ended:

```
15 of 60 requests lack their call; 13 of those are complete and sure
```

## N20

**How it shows.** If a worker is lost while a tree has waited over 10 s for an open request, a call whose link was sure can be linked otherwise. It is then a `late` trace, in a period that had passed as whole. No seed has shown it.

**Cause.** Links that wait are not stored, so an heir makes them again.

**Test.** There is none yet.
