# K547: a rotation that failed on Kubernetes skipped a step when it was run again

**Found by** an independent tester (a model).

**How it showed.** The second Secret could not be written. The next run took step 2, and the agent, which never had step 1, fell silent.

**Cause.** The authority's Secret was always written first, and it holds the number of the step.

**Fix.** It is written last unless it is new, and the step is announced only after that.

**Test.** `only_a_new_authority_is_written_before_what_it_has_issued`.
