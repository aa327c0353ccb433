# K903, K744, N25, N26, K600, K528, U16, A44, A47, A48, A51, A41, A42, C6, C25, U1, U15: timing alone cannot link a crowd, and probes know only listed idioms

**Found by** the project's own tests, benchmarks and reviews. These are still open, and no fix has been tried since 0.3.0. The causes are the likeliest ones.

## K903

**How it shows.** Without probes that follow its tasks, a saturated Java pool that runs chains of futures gets under a fifth of its links right. None of them is sure.

**Cause.** Timing cannot tell a saturated pool's tasks apart. Following its threads did not help.

**Scene.** `agent/saturated_java_pool_loses_its_links`. One run ended:

```
329 of 45795 calls are linked to their own requests
```

## K744

**How it shows.** Without probes, a quick call on a new connection can get the name of another service of its host that calls the same server. Its owner is unproven, and both services' traces are rated for that.

**Cause.** The socket has gone before the agent looks, so it guesses the server's latest caller.

**Scene.** `agent/quick_calls_get_another_services_name`. One run ended:

```
34 of 1200 calls have the other service's name
```

## N25

**How it shows.** With probes, some clients' own queues hide a call's request: undici's full pool gets 34% of its links, grpcio on asyncio 44 to 77%, and Erlang's `httpc` 3%. .NET 8 gets 73 to 88% if it is short of CPU.

**Cause.** No rule follows those clients' queues (`capture/src/observed/parents`).

**Test.** `crates/1-host/probe/checks/others.sh`.

## N26

**How it shows.** On .NET, 500 new connections within a second can take a starved process to 84% of its links for a few seconds. It is flagged.

**Cause.** The probes miss a connection's first request.

**Test.** `bookings-aspnet10` in `.ci/checks/hand-offs`, on a machine far short of CPU.

## K600, K528

**How it shows.** A consumer of batches that keeps their order has only 16% of its links sure, and one that sorts them gets 17% right.

**Cause.** Nothing observes which message a call is for, so ratings are capped at 0.7.

**Scene.** `agent/orderly_consumer_of_batches_is_unsure`, for the consumer that keeps the order. One run ended:

```
of 600 links, 600 are right, and 0 of those are sure
```

## U16

**How it shows.** The flag for poor accuracy missed 4 of 163 windows under 90%, and a saturated Express at 89.9%, on earlier builds.

**Cause.** The flag goes by an estimate, which errs near its threshold.

**Test.** There is none yet.

## A44, A47, A48, A51

**How it shows.** Hand-offs that no probe follows, loops that share a connection, background calls and late sends get wrong links or none, and are unsure.

**Cause.** The evidence does not decide, and the probes follow only a table of known classes.

**Test.** Those of their rows in the known issues.

## A41, A42, C6, C25, U1, U15

**How it shows.** Ratings are bounds. Right traces are often unsure, unsure ones can be rated too high, and that sure ones never are is only tested.

**Cause.** Each rating is the least of several bounds, and none is audited against hidden truth.

**Test.** Those of their rows in the known issues.
