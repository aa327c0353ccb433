# K1257, K1260, K1261: a small node at its limit

**Found by** an independent tester (a model). No fix has been tried yet. Causes are from reading, and none is confirmed by a fix.

## K1257

**How it shows.** After a load, an idle node of 256 MiB can rest so near its limit that it answers a large Jaeger search, or a batch of OTLP, with "try again" for as long as it stays there. That is new in 0.3.1.

**Cause.** Over 75% of its limit a node lends only 1/32 of it. `api/src/jaeger/mod.rs` cuts a search by the node's limit, and not by what is spare.

**Scene.** `memory/idle_node_stays_busy`. One run ended:

```
after 90 idle seconds the answers are [503, 200]; 0 kills
```

## K1260

**How it shows.** One request that makes 90,000 calls kills a node of 256 MiB, again after each start.

**Cause.** Not traced. All of an open request's calls are held until it ends.

**Scene.** `memory/one_huge_request_kills_a_node`. One run ended:

```
3 kills for memory; the node reached 254 MiB
```

## K1261

**How it shows.** Roll-ups, merges, agents' check-ins and restores' bodies take memory outside a node's budget.

**Cause.** They reserve nothing before they allocate.

**Test.** There is none yet.
