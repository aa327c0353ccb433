# K37, K63: a backlog behind the horizon filled the memory, and broke traces up

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** After agents were cut off from a sound cluster for 150 s, three nodes went from 900 to 3,745 MiB. Under a limit they died again after each restart. On links of 50 kB/s, 734 of 6,680 requests were sealed in pieces, and up to 3,672 after an outage of the cluster.

**Cause.** The horizon had passed the backlog, so nothing paced it. Worse, the backlog held the horizon still, and the assembler's alarms ring by that: every span that had to wait at all waited until the end. Batches that had queued for 12 s were then copied into the books as if of long requests. A late span got 7.2 s from its arrival, however far back its partner's host was. After an outage the horizon passed a slow agent at 1.25 times real time during each long shipment, and gave it nothing for being faster in between.

**Fix.** Overdue batches do not hold the horizon. Each seat's pulse says how far back its hosts are (its fronts), all such hosts are linked in step, and late spans' deadlines wait for the fronts (`linking/overdue.rs`). A seat pauses while old spans pile up, and a host's queue is limited. A slow agent earns credit, here and in the horizon.

**Tried.** Ordering by cut on each seat alone gave 873 to 2,680 MiB, and held 110 s of a 240 s cut in the simulation. Now that holds 5 s of traffic, after cuts of 240 s and of 1,200 s. The tester's script goes from 792 to 1,763 MiB, and 0 of 6,681 requests are in pieces. Without the horizon's credit, the outage still broke 1,105. Freezing the horizon while nobody is heard was not chosen: it leaves a dead fleet's last traces unsealed, and does nothing for half a fleet.

**Cost.** A backlog drains at about ten times its own speed at most, after a wait of 3 s. Hosts within a minute of each other go at the pace of the slowest. An agent that ships less than 1.25 times as fast as time passes is left behind.

## The allocator

On real processes the memory was still not flat. At 60,000 spans a second, three nodes together took:

| Run | Before | Peak |
| --- | --- | --- |
| A cut of 150 s | 871 MiB | 1,766 |
| A cut of 1,500 s, with 94 million spans, all stored | 784 | 2,539 |
| No cut, stopped after 41 million spans | | 1,220 |

After the long cut they were at 1,450 MiB within 7 s, rose slowly for 60 million spans, and stayed between 2,300 and 2,540 for the rest. Pending spans stayed under 20 million.

A profile of one node after a cut of 6 minutes showed a level heap: 83 MiB soon after the start, and 213 to 245 throughout the backlog. The cache of blobs took about 90 of that, as it does in any long run, and the spans under way about 50. The rest of the
memory was the allocator's. It kept freed memory for 60 s, since it multiplies the 15 s that it is given by four, and gave back only whole huge pages.

| Three nodes, after cuts of 6 to 7 minutes | Before | Peak |
| --- | --- | --- |
| As it was | 796 MiB | 1,927, rising |
| Freed memory kept for 0.4 s | 788 | 1,733, rising |
| And no huge pages | 555 | 1,226 |
| jemalloc | 526 | 1,070 |

A node now takes the third setting while traces are late or any host is overdue (`cli/src/allocator.rs`), so its usual speed is unchanged. What that costs in a backlog was not measured.

**Left.** It is lower, and still not flat. After a cut of 1,500 s, with all 94 million spans stored, the nodes went from 799 MiB to 1,314 within 15 s, and to 1,992 at the end, where it had been 2,539. Most of the rise came
between 30 and 70 million spans. That run was not profiled; sieves, digests and larger merges, which grow with the store whether or not there was a cut, are the guess. No test holds the setting, since only real
processes show it. A backlog still holds 2.3 times the usual spans: `known_issue_catching_up_holds_no_more_spans_than_usual`.

## After an outage of all nodes

There the horizon paces the backlog. On overloaded cores, nodes that took 321 MiB and were killed at 768 MiB died 48 times in 120 s, and did not drain.

| Cause | Fix |
| --- | --- |
| Linking ran 10 s ahead of the slowest seat, and up to 2 million spans ahead of the commits. Of a heap of 294 MiB, 89 were traces that waited for their commit, and only 27 fragments. Each kill left more behind the horizon, to be linked again at once | A late seat that holds over 5,000 spans a core links 3 s past the slowest seat, and 3 s past its own waiting traces |
| One slow step on a busy machine made a host pass for greedy, and a horizon that runs at several times real time passed it for good. Its traces broke up, and waited in memory for their deadlines | While traces are late, a host must seem greedy for 15 s |
| An agent doubled its requests until one outlasted 1.5 s, and then asked a second node over the same full link. A link of twice the need broke 2,523 of 5,750 traces in the simulation | Requests stop growing at what the link carries in about a second. Now under 1% are broken |

**Tried.** The assembler's fragments were the first guess, and the heap's profile showed otherwise. A limit on a commit's spans was not chosen, since it would cap the throughput of large nodes and slow stores.
In the simulation, with one slow node, the nodes held 110,110 spans at most before, and 40,233 now.

With the first fix alone the script drained with no kill, but at 757 MiB, and with some hosts left behind. Why they were was not logged; the second row is by reading. With all three it drained at 517 MiB from 231
on four busy cores, and at 515 from 221 on two that four other loops shared.

**Cost.** A large backlog drains at about five times its own speed at most. A host that really is greedy holds a late cluster for 15 s more.

**Tests.** `fleet_cut.rs` and `catching_up_after_an_outage_holds_few_seconds_of_traffic_in_memory` in the fault simulation, `a_backlog_behind_the_horizon_is_linked_in_order_of_time_and_within_a_bound`,
`one_slow_step_does_not_leave_a_host_behind_in_a_backlog` and `requests_fit_a_narrow_link_and_grow_on_a_slow_cluster`.
