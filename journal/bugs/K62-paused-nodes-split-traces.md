# K62: nodes' faults had traces sealed in pieces

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** With three of six nodes paused for 20 s, 2,026 of 4,185 traces said `agent_silent`.

**Cause.** A host whose blobs could not be read for 5 s stopped holding the horizon.

**Fix.** It holds it for 2 minutes, unless a blob is lost for good.

**Tests.** Only the tester's two scripts, which now find no trace in pieces. No simulated run covers it yet.

**Cost and limits.** While all copies of a needed blob are out of reach, every trace is late, for up to 2 minutes. A longer fault still breaks traces up and blames agents.
