# K1072: a full disk tears the access log

**Found by** an independent tester (a model), with the log on a disk of 16 kB.

**How it showed.** The first read after the disk had room was joined to half a line, and was no JSON.

**Cause.** A write that failed midway left its part, and the next went on from there.

**Fix.** Before each write the file's last byte is read, and a torn line is ended. That covers a crash too. Cutting the torn line off was ruled out: a log should only grow, and a shipper may have read it already.

**Cost.** One more open and read for each batch of entries. The torn line itself stays.

**Test.** `no_line_is_joined_to_a_torn_one`.
