# K231: joined captures lost packets or passed for a clock's step

**Found by** an independent tester (a model).

**How it showed.** `cat a.pcap b.pcap` gave 200 of 400 spans, in complete traces. After `mergecap -a`, 0 of 200 requests had their call.

**Cause.** The second header was read as a packet whose length passed the file's end, like one that was cut off. And a fall of time was a step unless it came back to near the first recording's start.

**Fix.** The pcap reader takes a header between packets for a new section, and refuses a length or a fraction that no recorder writes.
A fall is a step only if a connection goes on across it with its very next bytes, and those are dated before its last. Other recordings share no connection, and in a ring that has wrapped the numbers go back.
A step that no connection spans parts no call, so its packets are read as dated.

**Tried.** At first any time that the file had passed would do. A second tester (a model) appended twelve rotated files in the shell's order, where a connection rests through the tenth and goes on in the second.

**Tests.** `pcap_files_may_be_joined_with_cat`, `an_appended_recording_is_no_step_of_the_clock_whenever_it_began` and `a_pcap_file_that_is_damaged_before_its_end_is_refused`.

**Cost.** One more pass over the file. The other three no longer hash each packet's ends.
