# A61 to A64, A68, C26, L6: limits of verdicts that the journal had admitted

**Found by** an independent reader of the journal (a model).

| | How it showed | Now | Test |
| --- | --- | --- | --- |
| A61 | A job blocked Redis, and its caller's network was named with a hedge | The caller is named only if the callee's other callers are spared | `but_not_if_the_callee_that_stalls_most_does_so_for_its_other_callers_too` |
| A63 | Two faults that began together were one incident, and one ended a minute late beside another | They are two if they harm different entries. Each ends by its own figures | `faults_that_begin_together_on_different_routes_are_two` |
| A68 | A quick fall-back set what is usual, so the recovery was a slowdown | Steps in which a callee was down for a while are no baseline | `a_quick_fall_back_does_not_make_the_recovery_slow` |
| L6 | `calm` with traces deferred | No all-clear once linking is behind by the 10 s in which a trace must be final. It took 15 s | `time_that_was_not_seen_gets_no_all_clear` |

**Left,** each with a test in `tests/api/known_issues.rs`, `drawn/incidents.rs` or the capture's `stalls.rs`. Most leave the same records as a likelier cause.

- A wrong port in a caller's settings, and packet loss at a caller with one callee, name the other end with a hedge.
- A heavier mix under one entry names the database. Users who leave count as failed.
- Two faults that begin together on one route are one incident. A caller's release is not considered.
- A frozen receiver of few messages, with no agent, is missed.
