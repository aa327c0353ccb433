# K207: a lost checkpoint turned each host's history into `dropped`

**Found by** an independent tester (a model).

**How it showed.** Checkpoints were lost and written off, and no span was gone. The total had 0 dropped, and the hosts' rows 2,042.

**Cause.** A rebuilt account calls all earlier spans missing. The catalog knows how many spans are sealed, but that corrected only the total.

**Fix.** A rebuilt account notes how many it lacks for this reason, and the status gives them back to the rows as far as the sealed spans bear out.
If fewer are sealed and several hosts are in doubt, nothing cheap tells whose are gone. Each such row then has the bound as `stored_or_dropped`.

| Option, weighed on paper | Why not |
| --- | --- |
| Each checkpoint tells the catalog its hosts' counts | Every host's count would go to every node every few seconds |
| Count each host's spans in the stored traces | It reads all segments before the hosts can go on, and fails where one is lost too |
| Take the surplus off every row's drops | It would hide the hosts' later, true losses for good |

**Test.** `writing_off_a_checkpoint_gives_up_no_span`.

**K576.** A tester then lost a checkpoint under a retention of 15 s. The rows had 94 spans `written_off`, of which 91 had been sealed and had expired. The same sums now bound those too:
`a_row_declares_the_written_off_spans_that_may_be_sealed`.
