# K245: a machine from an image made a silent host look stopped

**Found by** an independent tester (a model).

**How it showed.** 30 s into a cut the original was `stopped`, so no alert fired.

**Cause.** The clone ships the image's stream as ended, under the original's name.

**Fix.** An end that comes with fewer captured spans than the running stream has reported does not close the host.

**Test.** `a_host_runs_on_though_a_machine_from_its_image_has_ended_its_stream`, which now also asks before the original is heard again.

**Left.** A host that has captured nothing since its image was made looks like one that was renamed.
