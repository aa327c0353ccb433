# Unseen incidents, and the old bugs' scripts

Blame was developed on the shop's own incidents, and the redesigns were tested by their own tests. Both needed cases that their authors had not chosen.

## Twenty incidents

A model that had read neither the code nor the internals designed twenty incidents and four healthy runs, and labelled them before any ran. Half ran with probes, all on `a9cbe231`.

The overview was right in 18, two of them hedged, with no false all-clear and no sure wrong culprit. The healthy runs were calm. Two starved runs were staged again,
by a rule that was set after their verdicts had been seen. First tries alone give 17.

| Miss | The answer | Since |
| --- | --- | --- |
| pgbouncer's pool is cut to one | postgres, hedged | Right on the recording |
| nginx gets a wrong port for an upstream | That address, hedged, with nginx as its rival | The same |

**Scoring only the overview hid the worst.** The declared incident, which is what pages people, was sure and wrong twice: for that pool, and for a balancer whose timeout was 15 ms.
It asks about other periods and sooner, and takes the first sure answer. Both causes were mended, so these twenty are no longer unseen. The shop's scoreboard still does not score incidents.

The same tester checked notices and counters from a receiver's record in 13 runs of three nodes, with kills, pauses, cuts and a receiver that was down. None was missed, false or out of order,
and no counter fell in 10,707 scrapes. That was before [second incidents](incidents.md#slowness-and-a-second-incident) were added.

## The scripts of earlier bugs

They ran once after the redesigns, on a loaded machine, and found two regressions that no test of ours had.

| Script | What it showed |
| --- | --- |
| A budget of two thirds, on S3 | **Every failed trace was deleted.** [Slow traces had crowded them out](incidents.md#slow-traces-crowded-out-failed-ones) |
| Shipments that come again after a write-off (K4) | **14 spans were stored twice,** in one try of four. One cause was found by reading; 65 more tries did not repeat it |
| A shortened retention; an export of failed traces | Both expect no trace without a failure to outlive `all`. An incident's slow traces now do, so the first fails and the second cannot judge |
| A resumed TLS session | It fails with probes, as it looks for spans named `TLS` and these now have their routes. All eight have the right length, and without probes it passes |
| A cluster that is stuck after a restart | It cannot judge, as that cluster now goes on |

## Not solved

- The scripts have not run three times, nor with their controls.
- A job that blocks Redis is put on its caller's network, with a hedge.
