# K665: two builds at once could fail each other

**Found by** `.ci/run`, which builds three profiles side by side.

**How it showed.** The probes' build script failed once: rustc could not find the IR that it had just written.

**Cause.** rustc writes IR for standard output to a temporary file in its output folder. That was the crate's source, so every build used the same file.

**Fix.** Each build gives rustc its own `OUT_DIR`.

**Test.** None in the project. Eight such commands at once, four times over: 7 of 32 failed before, and none after.
