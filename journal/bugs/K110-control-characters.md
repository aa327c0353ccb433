# K110: control characters from names and collectors reached the terminal

**Found by** an independent tester (a model), on `5935a2f`.

**How it showed.** A collector's refusal cleared the screen, and `--json` printed DEL, C1 controls and U+202E from a method's name.

**Cause.** Only tables spelled control characters out, and JSON must escape only those below U+0020.

**Fix.** One test for a harmful letter, which includes line separators and the marks that turn the direction of writing, now serves tables, JSON and error messages. An error keeps its newlines, since the parsers' messages use them.

**Test.** `text_from_a_name_or_a_collector_never_steers_the_terminal`.
