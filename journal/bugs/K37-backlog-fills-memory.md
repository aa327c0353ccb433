# K37, K63: a backlog behind the horizon filled the memory, and broke traces up (K37 partly fixed)

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** After agents were cut off from a sound cluster for 150 s, three nodes went from 900 to 3,745 MiB. Under a limit they died again after each restart. On links of 50 kB/s, 734 of 6,680 requests were sealed in pieces, and up to 3,672 after an outage of the cluster.

**Cause.** The horizon had passed the backlog, so nothing paced it. Worse, the backlog held the horizon still, and the assembler's alarms ring by that: every span that had to wait at all waited until the end. Batches that had queued for 12 s were then copied into the books as if of long requests. A late span got 7.2 s from its arrival, however far back its partner's host was. After an outage the horizon passed a slow agent at 1.25 times real time during each long shipment, and gave it nothing for being faster in between.

**Fix.** Overdue batches do not hold the horizon. Each seat's pulse says how far back its hosts are (its fronts), all such hosts are linked in step, and late spans' deadlines wait for the fronts (`linking/overdue.rs`). A seat pauses while old spans pile up, and a host's queue is limited. A slow agent earns credit, here and in the horizon.

**Tried.** Ordering by cut on each seat alone gave 873 to 2,680 MiB, and held 110 s of a 240 s cut in the simulation. Now that holds 5 s of traffic, after cuts of 240 s and of 1,200 s. The tester's script goes from 792 to 1,763 MiB, and 0 of 6,681 requests are in pieces. Without the horizon's credit, the outage still broke 1,105. Freezing the horizon while nobody is heard was not chosen: it leaves a dead fleet's last traces unsealed, and does nothing for half a fleet.

**Cost.** A backlog drains at about ten times its own speed at most, after a wait of 3 s. Hosts within a minute of each other go at the pace of the slowest. An agent that ships less than 1.25 times as fast as time passes is left behind. Agents waste part of a narrow link on second requests: in the simulation a link of twice the need still broke 2,523 of 5,750 traces, and one of five times none.

**Left.** After an outage of the whole cluster the horizon paces the backlog, and that still takes about three times the usual memory. On four overloaded cores, nodes that took 255 MiB and were killed at 768 MiB died 11 times in 120 s, and did not drain. With those cores to spare they drained in 30 s, at 644 MiB. No fix was tried. The leads of ingest and linking are in seconds and not in spans, and no pause for piled spans applies there.

**Tests.** `fleet_cut.rs` in the fault simulation, and `a_backlog_behind_the_horizon_is_linked_in_order_of_time_and_within_a_bound`.
