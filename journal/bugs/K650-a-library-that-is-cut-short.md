# K650: a library that was cut short could end the agent

**Found by** an independent tester (a model), by reading. It was not seen in a running agent, which maps a file for only milliseconds.

**Cause.** The agent maps a service's libraries to place its probes. The kernel guards only programs against writes, and `cp` empties a library before it rewrites it. A read of a lost page is a SIGBUS.

**Fix.** While a thread has such a mapping, a handler puts zeros in the place of a lost page.

**Not taken.** Reading each library whole would cost tens of megabytes for each process. A lease would hold up the writer.

**Test.** `a_library_that_is_cut_short_while_it_is_read_does_not_end_the_agent`.
