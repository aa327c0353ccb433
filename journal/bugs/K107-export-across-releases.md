# K107: `export` could not read a node of the other release

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** Either way round, the command retried for a minute and ended with "unreadable page".

**Cause.** The binary page had changed, but its media type held only the program's version, which had not.

**Fix.** Since `75fc320` the media type names the page's form. A node that does not know it answers in JSON Lines, and the command stops at once and says that the releases differ. Reading every earlier form would be code kept only for old programs; the JSON route is the one that stays the same.

**Tests.** `a_command_of_an_earlier_release_gets_no_page_that_it_would_misread` and `another_kind_of_server_is_told_from_an_empty_cluster`.
