# Rolling rules out, and listing the agents

**Problem.** Rules are needed on the first day: in a trial the main route was `POST /{id}` until a rule named `/bookings`. An agent read its file once, so each change was 2,400 restarts and as many gaps,
and nothing showed which agents had it.

## The channel

These were weighed on paper, and only the last was built.

| Option | Verdict |
| --- | --- |
| Rules in the acknowledgement of a shipment | No. An acknowledgement is positional and bounded at 2 KiB, it is on the hottest path, and an agent whose capture is off ships nothing, so it could never be turned on again |
| Each agent's state in the catalog | No. 24,000 agents would write 6,000 entries a second for facts that are stale within seconds |
| Its state with its host's owner, as the ledger has | No. It would go through the ingest log, checkpoints and hand-overs, all for something that may be lost |
| **A check-in every 4 s, kept in the memory of whichever node takes it** | Chosen. It is a sixteenth of an agent's requests. A listing asks all nodes and keeps each host's newest, and a node's loss is repaired by the next check-in |

The danger of state in memory is a roll-out that passes for done because some agents are missing from the list. So hosts that ship and do not check in are listed as `unknown`, and count against it.
A node passes a barrier before it sends rules or judges its agents, since a follower that lags would otherwise send an agent back.

Later 24,000 scripted hosts each shipped one request, and then checked in 5,700 times a second in all, at three nodes of a release build. The machine's load was over 200.
`/api/v1/agents` took 0.2 to 0.3 s. The Health page took 2.1 to 2.8 s in Chromium on the same four cores, and loads 17 MB of JSON before compression. The hosts did not ship meanwhile.

## Applying them

Routes, words and ids are swapped between two batches. A change of the services' rules reuses what happens when a process calls `exec`: it is named again, and its connections doubt their owners.

`probes = false` for a whole host was first meant to mute every service, with no gap. That would have left the programs loaded, which is the one thing that an operator with a kernel problem wants gone.
It would also have left out the blind spots that an agent without probes declares. So a switch begins a new capture.

**What that found.** No capture had ever ended before its process. Two threads each held the shared state while they waited half a second for a packet, so one always had it when the other looked, and neither ever ended.
The check saw their packet sockets stay open with the capture off.

`.ci/checks/rollout` has two live agents under traffic. From the order until both reported the change took 2.4 to 4.8 s in three roll-outs, on a busy machine, with no span lost.

## What a host can forbid

The first design let a restricted host take services' names and labels from the cluster, as they hold no payload. But a rule's `command` tests any text against command lines, and its name tells the result: a password can be read a letter at a time.
So such a host takes only the switches that turn things off.

## Routing by team

| Option | Verdict |
| --- | --- |
| The labels on every series | No. A change of team would restart 150,000 counters |
| **One series for each service, to join with** | Chosen, as Prometheus's own exporters do |
| A severity that follows the verdict | No. Alertmanager knows an alert by its labels, so the first would stay open for an hour. A graver severity is a second alert, and both end together |

A slowdown is worded as a tail if up to a quarter of an entry's requests hold most of its added time, and such tails explain between half and twice of what the culprit adds. The first version counted the step before the onset too, and gave 3.5% for a true 4%.
