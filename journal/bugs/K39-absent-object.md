# K39: an object that the bucket lacked stopped the cluster

**Found by** an independent tester (a model). The status answered 503 for good, and `write-off` said that every blob had a copy.

**Cause.** Nothing ever reported the bucket's copy as missing.

**Fix.** A read or a listing that misses an object raises a doubt, and a `HEAD` settles it. The object is recorded as a damaged copy, with a command that older nodes know. So it shows as lost, is still asked for, and is sound again once a listing has it.

**Test.** `an_absent_object_is_lost_until_the_store_has_it_again`.

**Cost and limits.** One `HEAD` for each blob that is admitted during a listing. The first sweep comes after 3 s instead of 10.

**Damaged objects.** An independent tester (a model) then cut objects short instead of deleting them, and the cluster stopped in the same way. Any failed read now raises a doubt, and so does a wrong size in a listing: with reads alone, each write-off uncovered only the next few. The object's size settles it, or its
checksums if those failed or it counts as lost. The test is `an_object_that_is_cut_short_or_altered_is_not_a_copy`.

**An absent bucket.** An independent tester (a model) started the store without its volume. Every request got 404, all blobs counted as lost, and the advised write-off cost 500 of 500 traces, which came back with the volume. Objects now count as
absent only if a listing of the bucket succeeds after their 404s, which is one more request for each round of doubts. The same test covers it.
