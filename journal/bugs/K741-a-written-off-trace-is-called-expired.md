# K741: a written-off trace was said to have expired

**Found by** an independent tester (a model).

**How it showed.** Its look-up said that it had expired, "as all traces are kept only for the last 34.6 s". Retention was 6 hours, and older traces were still stored.

**Cause.** The table has [one mark](write-off-reads-as-retention.md) for retention and write-offs. The look-up, and the search by id, named only the first.

**Fix.** They name both. The search's `cause` is still `expired`.

**Test.** The look-up's wording is checked in `crates/3-serve/api/tests/api/labels.rs`.
