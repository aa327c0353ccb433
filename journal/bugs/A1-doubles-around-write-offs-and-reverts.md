# A1 to A10, A33, A35: doubles and false losses around write-offs, reverts and overtaking

**Found by** a model that read the code. An independent tester (a model) then showed A1, A2, A6 and A10 on real processes.

**How it showed.** A write-off stored up to half of a host's spans twice, and gave up two thirds of a backlog that no node had ever had.

| Bug | Cause and fix | Test |
| --- | --- | --- |
| A1, A2, A3, A4, A35 | [Beside a present that goes ahead](../suspects.md#beside-a-present-that-goes-ahead) | `books/tests/overtaking.rs`; `also_if_the_copy_overtakes_a_backlog_before_it_has_cut_a_batch` |
| A5, A6, A7, A9 | [What the agent now tells](../suspects.md#what-the-agent-now-tells) | The simulated `snapshots.rs` |
| A10 | The same | `a_backlog_that_was_never_sent_outlasts_its_agents_restart_…` |
| A33 | [After a restart](../shipping-ahead.md#after-a-restart) | The simulated `ahead.rs` |

**Cost.** One synced write for each shipment of a backlog, and [a feature level](../fourth-level.md).

**Left.** Copies whose first traces have expired (A9), and copies before an upgrade from `f070e7d` is finished (A8), are only counted, as `possible_copies`.
