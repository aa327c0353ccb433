# The eBPF filter did not load with the documented capabilities

**Found by** an independent tester (a model). It was a fault of [an earlier fix](refused-call-goes-to-another-copy.md), and in no release.

**How it showed.** With just the four capabilities of `deploy/`, the agent warned that it needs `CAP_BPF`, which it had. None of 186 calls had a
thread, and refused calls went to a copy by chance.

**Cause.** The filter reads a process's id from a stack slot that only a helper writes. Without `CAP_PERFMON` the verifier of Linux 7.3 takes that
slot for unwritten, and refuses the program. Every check ran either as root or without `CAP_BPF`.

**Fix.** The filter zeroes the slot first. Its only other slot, the table's key, was always written before use.

**Test.** "the eBPF filter" in `capture/checks/deployed.py`, which was seen to fail first. It runs the agent as an ordinary user, with the
capabilities that it reads from the systemd unit.
