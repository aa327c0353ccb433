# A36, N4, N21, N22, N23, N24, K954, A34, N29, N33: every trace waits for the slowest worker

**Found by** the project's own tests, benchmarks and reviews. These are still open, and no fix has been tried since 0.3.0. The causes are the likeliest ones.

## A36

**How it shows.** The worst day fails at full size. On 16 machines 98.9% of its requests are in time. Twelve have no room for machines that lose half of their time.

**Cause.** Linking takes 42% of the work, and twelve nodes have no room for a slow one.

**Test.** `reqpath bench --worst-day`.

## N4

**How it shows.** At full size an overload can feed itself: on 12 nodes the backlog grew to 107 s beside idle cores.

**Cause.** Moves of hosts during a backlog are a part of it.

**Test.** `reqpath bench --worst-day` at full size.

## N21

**How it shows.** At full size, 0.25 to 0.9% of complete, unmarked traces reach their reader after 10 s.

**Cause.** Not traced. The mark `late` allows a read only 0.5 s.

**Test.** `reqpath bench` at full size.

## N22

**How it shows.** A leader's loss stops sealing for about 4 s. On 16 nodes, 6% of those seconds' requests are late.

**Cause.** An heir links again all that came since the last checkpoint.

**Test.** `reqpath bench --worst-day` at full size.

## N23

**How it shows.** A node that is starved during a backlog is relieved, but traces are late for up to 30 s, in two waves, and about 1% after that.

**Cause.** Only stolen time is relieved at once, and joins never move.

**Test.** `requests_are_in_time_soon_after_a_processor_is_stolen_in_a_backlog`.

## N24

**How it shows.** At twice the capacity, about two thirds of it is sealed, and the backlog drains at three fifths of the spare rate.

**Cause.** The live window skips often.

**Test.** `scripts/measure_overload.py`.

## K954

**How it shows.** On a machine without the kernel's module for BBR, packet loss between sites makes traces late: 82% of them at a loss of 1%. The node warns of it.

**Cause.** Each far peer has one connection, whose rate falls with every lost packet.

**Test.** There is none yet.

## A34

**How it shows.** After a long second network outage during a catch-up, new requests wait, and some of the backlog's traces are split.

**Cause.** The live window does not open again while the first backlog is still being worked off. That is a guess.

**Test.** `a_long_second_cut_leaves_the_present_in_time_too`.

## N29

**How it shows.** Two suspected regressions since 0.2.0: two worst days had 81 and 232 late traces, and in four runs of the shop `checkout` lost 13 first calls.

**Cause.** Not traced.

**Test.** There is none yet.

## N33

**How it shows.** A host's long silence after a move can part a long request's trace. One dead agent in a young cluster marks 1.8% of whole traces. Both are marked.

**Cause.** The cluster cannot yet tell which calls the silent host could have served.

**Test.** There is none yet.
