# K480: a service whose calls went unrecorded was surely accused

**Found by** an independent tester (a model), as a part of K403.

**How it showed.** A proxy's calls could not be read, and all its traces said `calls_missing`. When the app behind it failed, the overview surely named the proxy.

**Cause.** The walk to a first failure did not know why its trace was incomplete, so it said `own_error`. Roll-ups keep that reason and no other.

**Fix.** The reason is now `unrecorded_call`, at half the confidence, and the verdict hedges. For a slowdown, the slowest traces that are fetched for its example are asked.

**Test.** `a_service_whose_calls_went_unrecorded_is_not_sure_to_be_at_fault`.
