# K501: a pause of the nodes parted open requests from their calls

**Found by** an independent tester (a model).

**How it showed.** With one node down and the leader paused for 12 s, 17 requests of 4 s lost a call, and said `calls_missing`. A leap of all clocks by 10 s did so to 32. No agent was late.

**Cause.** A linker lets its calls go once the horizon is 6.5 s past its host's last batch. After a pause or a leap that was so at once. Only the assembler excused such time.

**Fix.** If cluster time moves by over 3 s between two looks at a host whose agent was being heard, that agent gets its 6.5 s anew. A dead agent gets them only once.

**Test.** `open_requests_keep_their_calls_through_a_pause_of_the_nodes_or_a_leap_of_their_clocks`.
