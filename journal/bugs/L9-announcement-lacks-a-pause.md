# L9: a new owner's first announcement lacked the pause before it

**Found by** a model, by reading. No seed has shown it.

**Cause.** A new linker is told where its host left off. An announcement before that linker's first step was not, so the host vouched for a pause until the linker came to it.

**Fix.** Both go by the book.

**Test.** `a_next_owner_that_announces_before_its_first_step_knows_where_the_host_left_off`.
