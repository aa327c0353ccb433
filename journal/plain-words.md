# Replacing the private words

**Problem.** About twenty words meant something only here: a seat, a book, a pulse, a haze. They stood some 9,000 times in 440 files. Messages, checkpoints and the catalog
store fields and variants by name, and most have defaults, so a field that is renamed by mistake gives no error: it silently reads as empty.

| Option | Verdict |
| --- | --- |
| By hand, crate by crate | Not tried. Every open branch would have conflicted for as long as it took |
| A plain search and replace | No. `slice`, `group`, `feed`, `post` and `stay` are also ordinary words, and a stored name must not change |
| A tokenizer with a scope for each word, and separate rules for identifiers, comments and strings | **Chosen.** It added `#[serde(rename)]` to the 43 stored names that it changed, and listed the functions in which a new name met an old one |

Ten such clashes needed other words than the planned ones. `Outbox`, `Member`, `Rng` and `silence` were taken, so a shard has `Outboxes`, Raft has `MemberInfo`, the simulation `SharedRng`, and a hush is a *call silence*.

**The check that paid.** The macros of 15 crates were expanded before and after, and the lists of names that serde writes and accepts were compared: 1,772 of them. Two differed.
They were in the frozen types of the first release's catalog, whose `derive` comes from a macro that the tokenizer did not see through. The wrong guess was that those types are positional, so their names cannot matter.
They are read by position and then passed on by name, so the ingest log of a 0.1.0 catalog would not have been carried over.

**One more slip.** Long identifiers were treated as sentences, which took an underscore from glibc's `__nss_configure_lookup`. Only the link of the static agent showed it.

Names that users see are unchanged: `reqpath_letters_sent_again_total`, and the state `benched`.
