# K1085, K1050, K1051: the agent misreads why an instance is slow, or slows it

**Found by** an independent tester (a model). No fix has been tried yet. Causes are from reading, and none is confirmed by a fix.

## K1085

**How it shows.** An agent that is short of CPU triples the CPU time of a Go service that starts 480,000 goroutines a second, and never removes its probes from it.

**Cause.** The guard counts the events that the agent has read, and each loss of events resets that count (`capture/src/live/runtimes.rs`, `observed/mod.rs`).

**Scene.** `agent/a_starved_agent_never_lets_a_go_service_go`. One run ended:

```
a request takes 1.4 and 1.6 ms of CPU with no agent, and 6.1 ms from 15 to 45 s after the agent has met it
```

## K1050

**How it shows.** A service that exits cleanly within 2 s of any kill for memory on its host is said to have been killed for memory.

**Cause.** `capture/src/live/strain.rs` goes by the host's count of kills alone.

**Scene.** `agent/a_clean_exit_beside_a_kill_is_killed_for_memory`. One run ended:

```
339 of its 561 requests say that it was killed for memory
```

## K1051

**How it shows.** A CPU quota on a parent control group, such as a pod's, is told as a wait for a processor. No strain is shown for a threaded service that calls nobody, or on a host with 200 services.

**Cause.** `capture/src/live/strain.rs` reads only the process's own group, and takes threads only from calls. Its twelve readings a second come round too seldom for 200 services.

**Scenes.** `agent/a_parent_groups_quota_passes_for_a_busy_host`, `agent/cpu_wait_is_unseen_in_a_threaded_leaf`, `agent/throttling_is_unseen_beside_200_services`. One run of each ended:

```
the kernel throttled it in 76% of the periods; 0 of its 374 requests say so; all strains: {'cpu_wait': 358}
its threads ran 3.0 s and waited 24.9 s, 11 ms a turn; 0 of its 325 requests say so
the kernel throttled it in 67% of the periods; 0 of its 114 requests after the first 20 s say so; all strains: {}
```
