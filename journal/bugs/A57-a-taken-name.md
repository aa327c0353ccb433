# A57: `reqpath score` called a sound span altered

**Found by** the model that wrote the reading of TLS.

**Cause.** An end that was not read takes its other end's name and outcome in the trace. The scorer held it to its own record alone.

**Fix.** An opaque record's span may also repeat the name of the read record that it is joined to, and that one's outcome if it has none. Nothing else is allowed.

**Test.** `only_an_unread_end_may_take_a_name_and_only_that_of_its_other_end`.
