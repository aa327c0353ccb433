# K12: whole traces get reasons (open)

**Found by** an independent tester (a model), from the documented limits.

**How it showed.** `peer_unproven` with late agents or beside a host whose names are refused, and `agent_dropped`, `calls_missing`, `caller_missing`
and `parent_missing` where nothing is missing.

**Cause.** Most of these say that something may be missing, at a time when nothing can tell: see [the limits](../assembly-limits.md).

**Fix.** Only three causes are gone: [false pauses](false-pause-after-takeover.md),
[hosts that died long ago](dead-hosts-mark-traces.md), and an agent's restart under a clock that was set ahead,
which counted as a pause as long as the jump.

**Test.** The checker now holds `agent_silent`, `agent_late`, `agent_dropped` and `peer_unproven` against what agents sent. The rest are expected to
fail, and are listed with the limits.
