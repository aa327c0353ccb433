# Seats: repairing only what a lost node held

**Problem.** `5aeb9ab` had one view for the whole pipeline. Any change of membership or of a host's owner opened a new one,
and in a new view every node threw away its joins and half-gathered trees and sent every unsealed fragment again. That is
work in proportion to the cluster for the loss of one node, and it comes when there is least room for it. The extra work made some
node trail, the leader benched that node, and that opened the next view. On 60 machines at ten times the peak nothing was sealed after
second 65 and the view number passed 270. [simulated-overload.md](simulated-overload.md) shows the same from a seed: 44 to 51 views, and no drain.

## The design

A *seat* is one stay of a node. It owns host groups and join sectors, 4,096 of each. A fragment stays at its home until a receipt
says that its trace is committed. So whatever a lost seat held of other seats' spans still exists at their homes, and only its own
hosts' spans must be linked again, from the feed.

When a seat is lost, each survivor:

1. sends again the stubs whose sector moved, or whose partner was on the lost seat;
2. gives up the trees that had drawn on the lost seat or were gathering there, and gathers them again;
3. leaves everything else alone.

A seal names the epoch in which it was made. The catalog refuses it after a loss, and the sealer then drops only the traces that drew on the
lost seat and offers the rest again. A planned move is a hand-over: the new owner links what is new, and the old one keeps its
fragments on loan until they are sealed.

## Choices

These were settled on paper, for want of time to build both sides. None has a losing commit.

| question | chosen | not chosen | why |
| --- | --- | --- | --- |
| A lost seat's spans | link them again from the feed | log each decision, and replay | Logging costs every span a write on every calm day. Linking again costs one node's share of a few seconds, once. It may give another answer, so every tree that used the old one must go |
| A tree that drew on the lost seat | gather it again whole | replace that piece | A new answer can move a call to another request, so the piece's shape changes, and with it the claims above and below. The price is the 3.3 below |
| Placing hosts | 4,096 groups | a row for each host | The table is the same size for 80,000 agents, and a new host needs no decision |
| Who judges health | one controller on the leader, from pulses and complaints | each stage | Six places had their own time-outs, and each could open a view |

## What was measured

Letters sent again after one seat is lost, in the assembler's tests: a mean of 2,895 on 6 seats and 1,579 on 30 for the same load, so the
cost falls as the cluster grows. On 24 seats it was 7,457 letters for 2,262 lost spans, or 3.3 times. I had guessed under 3, and
set the test there before measuring. It now holds the brief's 5.

The overload simulation, six nodes:

| limit and event | `5aeb9ab` | seats |
| --- | --- | --- |
| link 1,200 kB/s, leader lost | livelock, 46 views | 99.88% in time, longest acknowledgement 1.9 s |
| processor 800 kB/s, three times the load for 20 s | livelock, 44 views | drains, never under half the usual rate |
| link 1,000 kB/s, four times the load for 20 s | livelock, 44 views, 7 terms | drains by second 130 in one term. **One period of 10 s seals 2,605 spans a second, of 3,350 required**, so its test is set aside |

On separate 8-core machines:

| run | `5aeb9ab` | seats |
| --- | --- | --- |
| 60 nodes, five times the peak, no fault | the leader changed ten times by itself | one leader and one view in 120 s; 1.85 billion spans, the ledger exact, 99.50% in time (the worst of 15 parts 98.89%), 64,000 spans per CPU second |
| 60 nodes, more than they can take | livelock (ten times the peak on 8 cores) | five times the peak on 3 cores each, with the leader lost: one election, one new view, lag under 27 s, drained 28 s after the load. Answers were checked in one part of 15 |
| 6 nodes, `marrowgate` at 0.6, no fault | not run | 99.70% in time, 70,000 spans per CPU second (before the matcher's last changes) |
| 6 nodes, the worst day of `marrowgate` | 1.7% in time, 82,000 | 14.8% in time, 62,600 (the same). The processors are full either way |
| the same at 0.3 | 99.25%, 61,000 | 99.73% and 99.56% on two seeds, 48,000 and 49,000 |

A profile of one node at 0.6 gives the matcher about half of the time, with `scan_lane` at 12.6% and `follow_menu` at 6.9%, and the kernel 19%. No function outside
the matcher has 2%. So the peak on six nodes waits for a cheaper matcher and not for this design. In the saturated `marrowgate` run, a seat was also lost and taken again twice
after the load had ended. I did not find out why.

## What went wrong on the way

- **The first version livelocked too.** Under full links it evicted node 1 again and again. A letter that timed out counted as a
  complaint, and a full link times letters out. Now a node complains only if a small probe in the control class also fails.
- **The status made it worse.** When an owner answered slowly, the asker worked out its books from the feed: 1,700 reads a second, on the links that
  were full. Now it waits for an owner that still pulses, and the fallback skips receipts.
- **A slot used again looked like a second claim.** After a tree was given up and gathered again, its fragments took the new claim for a rival's. Claims now carry a round.
- **A tree that was sealed and then refused left a stale root** in its fragments, whose slot had gone to another tree.
- **Dropping a greedy host's batches from the middle of its queue** shifted its ordinals. It is now throttled at the door and left behind, and nothing is dropped.

- **Merges that yield to a backlog gained nothing.** In the full-links test 26 merges failed and were tried again, so I made them wait while linking trails. The slow period
  stayed at 3,218 spans a second, since it falls in the burst itself, when acknowledgements take the link. I took it out again. The test also counts what one reader has exported, and that reader's own link is full: the
  cluster had sealed everything before the reader saw it.
- **Lost requests that were not lost.** Two runs at 0.3 failed with 100 to 580 requests that were the root of no trace. The benchmark of that hour counted as lost whatever it had not searched for within 10 s. With that mended, no later run had any.

An independent reading of the protocol and the code found no way to seal a span twice or never. It made 15 findings, and 11 are mended. These remain:

- A seat that gets a letter of an unknown format resigns, so two builds whose letters differ cannot assemble together.
- A seat that skips a view may mark `calls_missing` where nothing is missing. That was [mended later](bugs/K12-untrue-reasons.md).
- A seat that adopts hosts reads every receipt, which is N² in all.
- After a pack is written off, a repeat of its batch can shift a host's ordinals.

Also left: every host's progress still goes to every node; the log has no relay, so the leader sends to each node itself; the tables of names between
seats never shrink; and a group whose checkpoint cannot be read pins the feed with no push-back.

## A node that comes and goes

With the leader's links flapping every 100 ms on six nodes, 97.5% of requests were in time where the test asks for 99%. The node lost its seat for silence, had a new one 0.8 s later at its next pulse, and
then held a host that it could not serve. Only nodes that were complained of or too slow were barred. A node that falls silent now gets the same bar of 2 s, doubling, unless it has restarted. The test passes since then,
though other changes landed in between.
