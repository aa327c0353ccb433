# A67: an OTLP export that restarted lost the links between a message's ends

**Found by** a model, among the limits that the manual admitted.

**Cause.** The ends that had been sent were only in the run's memory.

**Fix.** Once it has seen a message, the state keeps a place 500,000 to a million spans back. A run that resumes reads from there to its own place, and sends none of it.

**Not chosen.** Saving the ends themselves, which take up to 70 MB, with each page.

**Test.** `a_message_whose_ends_go_out_in_two_runs_keeps_its_link`.

**What is left.** An end from further back gets no link after a restart.
