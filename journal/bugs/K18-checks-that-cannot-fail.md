# K18: checks that could not fail

**Found by** an independent tester (a model).

**How it showed.** Two planted bugs that store a span twice survived 32 random seeds. `process-faults` and `witness` could print `NaN%`. `bench` passed with 20% of damaged
requests called complete. No checker held a complete request against its calls, or a reason or an agent's state against the truth.

**Cause.** Both bugs need a seal that is held up while a seat is lost, which drawn faults very seldom give. The verdict divided by zero. `bench` asked for 90% less two deviations.

**Fix.** Seeds from 1,000,000 add faults of single agents and long requests, and a quarter of them hold up seals. Each of the two bugs was caught by 1 of the first 8 seeds that aim at it.
Which seed does is luck, so `scripts/plant-bugs` requires it of the two tests that are written for them. Earlier seeds draw what they did. The checker has the three new checks, which
[docs/guarantees.md](../../docs/reference/guarantees.md#how-it-is-tested) describes. A share of nothing prints as a dash. `bench` asks for 95% less two deviations, which is at least 85%.
With `--timing-alone` it asked for 50% of links, and now has the usual floors, so it fails where [timing alone misses the promise](K7-under-90-at-500.md).

**Tried.** Three first forms of the checks were wrong. A restart of under a second passed as prompt, though `agent_silent` is then true. An agent that ends a crashed stream was not allowed to show as stopped
before its new stream is heard. And any `parent_missing` call of a complete request counted, even where its confidence was 0.003 and the matcher had given the call to a request that was lost.

**Test.** `every_promise_holds_when_agents_are_troubled_too`, `scripts/plant-bugs`, and the flaws `HidesSomeLosses`, and `SwapsCalls` from timing alone, in the tests of `bench`.

**Left.** Seeds that strike nodes print untrue reasons and do not fail by them: see [K12](K12-untrue-reasons.md). Scripted scenarios and real
processes do not require the new checks. `bench` judges the marking only from 20 damaged requests.
