# N14, N16, K1090, N31, K1091: a guess passes for a proven call or a sure link

**Found by** an independent tester (a model). The project already knew of N14, N16, N31. No fix has been tried yet, beyond what 0.3.0 has. Causes are from reading, and none is confirmed by a fix.

## N14

**How it shows.** In Java, a task that is given to a pool by `execute`, beside chains of futures, can have its calls surely linked to earlier requests.

**Cause.** One share of stale words is kept for the whole pool, and not for each kind of call (`capture/src/observed/parents/hand_offs/stale.rs`).

**Scene.** `agent/stale_words_give_java_calls_to_earlier_requests`. One run ended:

```
883 of the 883 sure links that are judged are wrong; their ratings admit 32.1
```

## N16

**How it shows.** In a protocol with no reader, a server's first push after 32 plain turns gives a false call that is not marked unproven.

**Cause.** `wire/src/plain_turns.rs` takes 32 plain turns for proof that a server never pushes.

**Scene.** `agent/a_push_after_plain_turns_is_a_proven_call`. One run ended:

```
6 calls of 0.7 s that nobody made; 6 of those have nothing unproven
```

## K1090

**How it shows.** In a protocol with no reader, such as STOMP, a consumer's acknowledgements pass for calls. When messages become fewer, their broker seems slow, and can be accused with a hedge.

**Cause.** The wait from an acknowledgement to the next push has the packets of a slow call.

**Scene.** `verdicts/fewer_messages_make_their_broker_seem_slow`. One run ended:

```
the broker's requests take 291 ms at the median
```

## N31

**How it shows.** Without probes or shared values, a process whose requests come evenly paced can lose nearly all calls that outlive their timed-out requests. They say `parent_not_found`.

**Cause.** A guess: with even pacing a call also follows some other request at a steady lag, and the matcher learns that.

**Scene.** `agent/calls_that_outlive_timeouts_lose_their_requests`. One run ended:

```
6 of 20 gateways have lost most of the calls that outlive their requests
```

## K1091

**How it shows.** With probes, a saturated .NET 10 service got 81% of its links, and a third in `Parallel.ForEachAsync`, in one run. No sure link was wrong.

**Cause.** Not traced.

**Test.** There is none yet.
