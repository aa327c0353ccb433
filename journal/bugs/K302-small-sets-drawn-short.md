# K302: a comparison drew a small set short, or found none of it

**Found by** an independent tester (a model).

**How it showed.** A search found 107 requests of a canary. `compare` drew 8 of them, or said that the period had none.

**Cause.** The store drew its sample from the index, which knows only instances' names. Labels, and the lack of one, were checked after the draw.

**Fix.** The store checks every condition before a trace can be drawn, and a filter can now ask for the lack of a label, and leave out caused traces.
A sample that gives up with nothing found is partial. "No request" is said only of a whole answer, and names the entry that was compared.

**Test.** `a_small_set_is_drawn_whole_though_every_instance_has_the_same_name`.

**Cost.** Traces are decoded to be checked: all that the index passes while the sample is not full, and after that only those whose lots could enter it.
So the size of a large set with labels is estimated from its last lot, with a standard error of 4.5% for 500. A rare set in a long period can run out of time, and says so.
In an upgrade, nodes of the two releases refuse each other's samples, and read those segments themselves.
