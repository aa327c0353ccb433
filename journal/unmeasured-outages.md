# Outages that no clock measured

**The problem.** If every node restarts and the clocks are set back meanwhile by less than the outage, the outage just
looks shorter. Traces under way then look prompt, and so does the end of each agent's backlog, which is anchored to the
old time. Seeds 401109 and 401217 of the excursion test broke the fourth promise this way. We had
[left it](cluster-time.md) as a limit, and left those seeds out.

| Option | For | Against |
| --- | --- | --- |
| Count every such outage as a day (on paper) | One line, and the time itself says which side of the outage a span is from | Every power cut would show its traces a day early, and make every host's clock jump |
| Mark what ended before the restart (on paper) | Simple | Old anchors put roots after the restart, by as much as the step. Raising the mark to meet them would mark an hour of prompt traces after a step of an hour |
| Have agents send their estimate of the time before the first entry (on paper) | A short power cut would cost nothing | Agents of 0.1.0 do not send it, and after a site's power cut no agent knows. So it needs one of the others too |
| Mark by position in each host's shipments (chosen) | Needs no time at all, and no change to agents | After a power cut of 1 s, some prompt traces are marked `late` |

Two things were added to the chosen one.

- **The boot-time clock** measures the usual case, in which only the processes restarted, so nothing is marked. A node
  notes it ten times a second, unsynced. One note at start would not do: cluster time may leap after it.
- **Anchored batches from the future move cluster time ahead.** Otherwise time falls for the assemblers, which trust hosts
  that never jumped, and would keep placing roots in the future. We had rejected this since one wrong agent could do it. It
  is now allowed only to a host that is still in doubt, and by a day at most. The harm is that of a leap: traces marked `late`.

The log marks such an outage with an entry that has no commands, and the snapshot gains an appendix. Neither occurs in
stored data of 0.1.0, so its log replays as before.

## A mistake on the way

A segment that is committed but not yet shown can only be made late by its stamp. We first stamped it 10 s after the last
entry, and showed it at once (`10cbe83`). All clock tests passed, and 200 drawn runs. After an unrelated change, seed 116 failed: the
disk budget removed a trace 4 s before the time at which it claimed to have become final. The checker was right, since
that stamp was false. Such segments now wait until the stamp is due (`00eeb50`), and count as pending meanwhile.

## Evidence

Any change to the code changes what a seed does, so the two seeds alone prove little. The scripted test sets the clocks
back by 11 s of a 12 s outage and by 3 s of 30, and `scripts/plant-bugs trust-the-clocks` shows that it fails without the
marks. With the final code, 300 new drawn runs kept every promise: 150 with a restart of all nodes during an excursion, and 150
with a shortened outage beside the seed's own faults.
