# A caller is surely blamed for an answer that could not be read

- **Found by:** an independent tester (a model), on real services. The first was the one sure wrong culprit of ten incidents that were chosen without reading blame's code.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A bank's 503s passed through a service in TLS, and `web` was named surely | The error was as long as a success, and sizes that had not changed counted as proof that the callee was well | Failures straight after a hidden answer are hedged, with the callee as rival. That callee's own calls are asked too, which names the bank, with a hedge |
| A callee answered 200 with a page that was not JSON, and `web` was named surely | Sizes were compared only for hidden answers | The walk learns the sizes that good requests get. Failures that keep following another size name that call, as `odd_answer`, with a hedge |

- **Tried:** finer classes for hidden answers over 1 KiB would change what stored roll-ups mean, and still miss errors of equal length. Sizes of all readable answers in roll-ups would take a histogram for each edge.
- **Cost:** a service whose own errors follow its calls in TLS is hedged. So is one whose bug is set off by answers of a new size, and the callee is then named first.
- **Left:** a wrong answer of a usual size, with status 200, is its caller's own error.
- **Test:** `a_hidden_answer_is_judged_by_its_size`, which wanted `web` named surely and now wants the hedge and the rival, and `behind_a_hidden_answer_of_the_usual_size_the_next_callees_sizes_are_asked`
  in `crates/3-serve/api/tests/api/blame.rs`; `failures_that_keep_following_answers_of_a_new_size_point_at_their_sender` in `culprits.rs`.
