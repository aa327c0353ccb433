# Closing the holes in the checks

## The problem

A review of `f070e7d` found checks that computed a fault and passed anyway. The redesigns of waiting, completeness and matching were about to lean on them.

| Hole | Now |
| --- | --- |
| Scripted and real fault runs found "a complete trace lacks a stored call", and neither failed nor printed it. Only drawn seeds enforced it | One judge for every run, with no list of lesser breaches |
| An untrue reason passed if any fault struck a node, at any time of the run | No excuse |
| After two lost nodes and a write-off, any trace could be gone if the totals agreed | A trace may be gone only if its stamp and id fit a segment of which the fault left no copy, and no more may be gone than those segments held |
| The shop excused its floors when Express reacted slowly, by the agent's own times, and passed with no links at all | The kernel must also have kept Express waiting for a core. The floors are then reported as not run. Under 20 samples fail |

## Reasons: a window, or no excuse

The plan was to excuse untrue reasons during a fault's own time. That needs a definition of when a fault's effects end, and each generous guess is a new hole. We tried no excuse first, expecting many failures.
All 320 drawn seeds of node and agent faults passed. So the excuse had covered nothing there, and no window was built.

Eight other tests failed under it, all for real faults:

| Tests | What had been hidden |
| --- | --- |
| Three of clocks that leap or are set back | Untrue reasons |
| Two of bursts that fill processors or links | A complete trace lacked a stored call |
| The operator's ordeals | A prompt agent was called late. 3 of 60 such seeds had an untrue reason |
| The seeds that once failed | A reason denied a stored call |
| A repeat after a lost checkpoint | An agent that was behind showed as prompt |

## Write-offs: exact, or by bounds

The exact set of lost traces needs each lost segment decoded from a disk that the fault has taken. The catalog's summary of a segment has the bounds of its stamps and ids, its assemblers and its count of traces, which
leaves little room: a trace that wrongly vanished must fit those bounds while one that the segment held survives. We took the summary. It found no fault in 60 ordeals.

## A scene that depended on its seed

`no_agent_is_blamed_for_blobs_that_stay_out_of_reach` pauses three of six nodes and needs some blob to have all its copies there. Seed 84 stopped doing that when batches grew by their labels:
no trace was even late. Seeds 85 to 91 all did, and 89 had one untrue reason. The test now judges each seed from 84 in full until one is held up, and also forbids `agent_late`.
The test of a write-off after a forced removal had the same weakness, and the same cure.

## What a second reader rejected

A model that wrote none of them read nine changes to tests and judges, and accepted four as they were.

| Change | Objection | Outcome |
| --- | --- | --- |
| The judge forgets a host that a backup never knew | It also excused an untrue status, and a host that was on disk but not yet answered | Narrowed as asked |
| A lost checkpoint's expected failure at 60 s became a passing test at 11 minutes | The old test was not wrong | Both are kept |
| An expected failure on background calls gave way to a test with a lower floor | The limit that was cited does not cover its input | Restored |
| Agents wait for their uprobes before they are killed | That alone would satisfy the guard | Dropped |
| The shop's check | A status was lost | Mended |

It noted that half of the simulated restarts of agents are now reboots, so seeds that once failed may no longer stage their faults. Nobody checked that.
