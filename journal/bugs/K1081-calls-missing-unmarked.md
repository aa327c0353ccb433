# K1081, N17, WB8, N18, K242: a trace lacks a call, and nothing says so

**Found by** an independent tester (a model). The project already knew of N17, WB8, N18, K242. No fix has been tried yet, beyond what 0.3.0 has. Causes are from reading, and none is confirmed by a fix.

## K1081

**How it shows.** Without probes, a refused `connect` to a port that has had no listener belongs to no service. Its request is complete and sure, and its caller is surely blamed.

**Cause.** Only the services that are known to have called that server are doubted, and there are none (`capture/src/live/clients.rs`).

**Scene.** `agent/refused_connect_to_an_unknown_port_is_lost`. One run ended:

```
203 of 203 requests lack their refused connect; 190 of those are complete and rated 0.9 or more
```

## N17

**How it shows.** Without probes, a container's calls on Unix sockets vanish with no note, and their requests are sure. Before Linux 6.3 so do those by `io_uring`.

**Cause.** `capture/src/live/unix_peers.rs` lists only the sockets of the agent's own network namespace.

**Scene.** `agent/unix_calls_in_a_container_vanish_with_no_note`. One run ended:

```
246 of 246 requests lack their call; 246 of those are complete and rated 0.9 or more
```

## WB8

**How it shows.** Behind an address that never led to an agent, a trace that lacks an unheard host's part is complete. A note names the host and lowers the confidence, by only 0.1% for a service's first call through a NAT.

**Cause.** Nothing tells the cluster which host lies behind an address until a call through it has been joined.

**Scene.** `traces/silent_host_behind_a_nat`. One run ended:

```
376 traces of 400 requests lack a stored side, and are complete and sure
```

## N18

**How it shows.** If three agents share a host name and an address, two can vouch for the third, which is seconds late. Calls of the host are then denied with `caller_missing`.

**Cause.** Not traced. The prompt agents vouch for the host before the late one is known.

**Scene.** `traces/three_agents_under_one_name`. One run ended:

```
69 callees deny their stored calls, and 0 complete traces lack a side, of 900 requests
```

## K242

**How it shows.** That can also happen in a shorter cut of all agents, if copies of old shipments still reach a node. The cause is not traced.

**Cause.** A repeated shipment counts as a sign of life, so the fleet is not taken for cut off (`pipeline/src/host_states/host_state.rs`, `catalog/src/pacing.rs`).

**Scene.** `traces/delayed_copies_split_requests`. One run ended:

```
10 calls of 2760 requests are parted from their stored callees
```
