# A message that could not be written ended the program

**Found by** an independent tester (a model).

**How it showed.** An export whose terminal had closed finished its file, and then exited with 101.

**Cause.** `eprintln!` panics if the write fails. The log tells of its own failed writes with it, so a full disk or a closed pipe under a node's or an agent's log did the same.

**Fix.** The program has its own `eprintln!`, which ignores the failure, and the log no longer tells of one.

**Then.** A second tester (a model) found the same on standard output, in `cluster up`, `view` and an order's "Done.". The program now has its own `println!` too.

**Cost.** None.

**Test.** `messages_and_logs_that_cannot_be_written_change_no_outcome`, and `an_order_succeeds_though_it_cannot_say_so`, which was seen to fail first.
