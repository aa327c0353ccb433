# A16 to A22, A24: untrue reasons and a missing mark after faults

**Found by** sweeps of seeds, in about 0.3% of them.

**How it showed.** A trace was late without its mark, denied a stored call, or named a host that had reported in time.

**Causes and fixes.** [The sweeps](../seed-sweeps.md#very-late-spans-and-one-dated-ahead) have A16 to A21.
In A22 a next owner announced a sealed call as open, so it seemed to have vanished and its callee denied it. It now stays sealed.
In A24 a callee said `caller_apart` though a restart of its caller's agent had lost the call. It now names that host.

**Tests.** Assembly's `latecomers.rs` and `coverage.rs`, and the agent's `timing.rs`.

**Left.** The trace of A16 is marked, and its date is still wrong.
