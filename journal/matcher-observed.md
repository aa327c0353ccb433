# Observed parents: keeping, auditing and cheaply linking them

## The problem

A saturated Flask whose calls fan out through a thread pool sometimes got 77 to 88% of its links, though every parent was observed rightly. The one log that was kept had
88% right and 20% sure. Besides, the search's audit cost 300 to 600 µs a span on such processes, and the flow itself 5 to 25.

## Finding it

**No failing recording was kept, and none could be made:** 20 live runs of the old build passed, six of them on a core shared with a busy loop. Stretching recordings
fourfold in time, to test the guess that long requests are renewed wrongly, changed nothing.

A confidence under 0.9 on an observed link can only come from the audit by containment, which needs calls that outlive their requests. So three recordings were edited:
requests that were open when the load ended were marked as given up at that moment. The old build then got 59, 61 and 88%. A pool's thread sends another request's call
right after each reply, which is just what that audit takes for a wrong rule. It then dropped the observations, in favour of timing that got nothing.

There were two ways to give up an observed parent, and both are closed, whatever set the audit off in the live runs.

| before | now |
| --- | --- |
| Containment turned an observation into a weight at 8% of errors, and ignored it at 40% | It only lowers the confidence, and skips requests that were given up. The edited recordings get 100% |
| A search that won a partly observed process kept it through its rest, however much was observed later | The flow leads in any round in which a tenth of the calls are observed |

The second cost two services of `production --probes` half a point, and the whole 0.08.

## The audit

Only timing that is doing well may now overrule a rule. A blind flow does that job in place of the search, at a bounded cost. A test with no model, by how often a response promptly
follows another request's reply, was dropped on paper: a runtime that reads all its inputs and then answers them fails it with a right rule.

At full breadth a cold auditor cost about 100 µs a span on a real Node capture, three times what the search had there. It now runs at a tenth of the effort, for about 35, and rests 30 to 120 times as long as it ran.
So a rule that turns wrong can go unaudited by timing for minutes.

## Without the graph

An anchor still cost its node, edges and labels. While every call names a request, the flow now links by a look-up. The first call that does not brings the graph back, from the spans in the window.

| µs a span, dev profile, loaded machine | before | after |
| --- | --- | --- |
| the real Node capture with its true parents as observations, between audits | 2.8 to 4.6 | 0.4 to 0.7 |
| the same from second 5 to 31, audits included | 8.3 to 9.2 | 0.4 |
| `production --probes`, where one host in four has none | 12.7 | 7.6 |

Audits should add about 0.3 in the long run, by their share of the time; no run was long enough to measure that. A chain that a response claims, as after a timer in Node, still needs the graph.

## Claims that never come

Once responses' claims counted towards the observed share, the shop's grpcio went to the flow, and fell from 100% to 94% and 83% in two runs. Its responses name their calls, but not always, and the flow kept
the others for a claim until their requests had left. That fault was old, and the search had hidden it by winning the process. A shared value now stands in for a missing claim, and the recording gets 99.95%.
A call with neither is still lost, where over 85% of its class are claimed.
The same recording also had 191 wrong observations, which is a fault of the agent's rule for threads.
