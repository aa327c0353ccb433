# Tagged messages and feature levels

**Problem.** Postcard is positional. The catalog's snapshot had grown two appendices and a number with a flag in its top bit,
an unknown message ended a node, and so all nodes had to be upgraded together.

| Option | For | Against |
| --- | --- | --- |
| More appendices | no new code | nothing can be removed or reordered; each nested struct needs its own |
| Protocol buffers (on paper) | small and quick | a second set of types, with conversions for each |
| MessagePack arrays with trailing defaults (on paper) | nearly as small as postcard | an older reader refuses a longer struct |
| **MessagePack by name, and zstd for commands and snapshots over 512 bytes** | any serde type as it is | names cost time |

| 309,000 segments and their blobs, two runs | bytes | CPU to write | to read |
| --- | --- | --- | --- |
| postcard | 35 MB | 0.20 to 0.24 s | 0.21 to 0.35 s |
| by name | 121 MB | | |
| by name, compressed | 21 MB | 0.57 to 0.63 s | 0.57 to 0.76 s |

A snapshot is made on a thread of its own, once the log since the last is as large, so that time delays nothing but a start.

Data that is per span keeps its own codecs, behind a tagged head.

**The first release's data** is read into frozen copies of its types, about 100 lines, and passed on by name. Keeping the living
types readable by postcard would have frozen them instead.

**An unknown command cannot be skipped,** since the node's catalog would then differ from the others' without anyone knowing.
So a release uses a new command only once the leader has committed a level that all members have announced. A node that
meets one all the same, having been put back to an older release, stops following and says so.

That uncovered a trap: a snapshot that passed its checksum but could not be decoded counted as a damaged disk, so the node would give up
its id and its log. It now waits and leaves the disk alone.

**Failed.** Telling the two forms of a command apart by the first byte alone broke a test whose commands begin with a number.
A command is now read in the first form whenever it is not a tagged one. And compression made the tests' padding of zeros vanish, so
that they no longer reached a snapshot; two of them noticed.

**Tried with two real builds.** The second had a new field and a new first variant in consensus's messages, a new field in the catalog, a new
command and level 2. Three nodes were upgraded in turn under load: none ended, all 69,566 spans were in traces, none was late, and the level rose
to 2. A node that was then put back stayed up and said that it must be upgraded. The assemblers' exchange was the same in both builds.
