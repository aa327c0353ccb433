# A harmless release withholds the all-clear

- **Found by:** an independent tester (a model). It came with [the fix for answers that are no errors](all-clear-over-answers-that-are-no-errors.md).
- **How it showed:** `unknown` for minutes after a route moved to a much faster `/v2`, from `GET` to `POST`, or into a busier route; and after an entry in TLS began to compress.
- **Cause:** only the same verb with a like duration, in a method that had doubled, counted as a new name. Any new size of a hidden answer counted as an error page.
- **Fix:** `succession.rs` takes two more kinds of evidence that an heir does the same work. One is its path, but for a version. The other, for a busy heir, is that it has always taken
  as long and that every call below keeps its rate. New sizes are excused if they are many and the entry passes its requests on as ever.
- **Tried:** nothing else was built. Any gain as an heir was the false all-clear. The path alone would excuse a form that is shown but no longer sent, so a move to `GET` never counts.
  Steady calls alone would excuse an entry's own 502 for a header that is too long, which has one size.
- **Cost:** users who land on another page that makes the same calls in the same time pass for a merge. A merge of routes that only query a database, and a page that compresses to one size, still give `unknown`.
- **Test:** `a_route_that_lives_on_under_a_new_version_or_verb_is_calm`, `a_route_that_is_merged_into_a_busier_one_is_calm_only_if_its_calls_go_on` and
  `answers_that_an_unreadable_entry_begins_to_compress_are_calm` in `crates/3-serve/api/tests/api/all_clear.rs`. Each was seen to fail first.
