# K123: after 16,384 names every new service was `other`

**Found by** an independent tester (a model).

**How it showed.** After thousands of short jobs, two new services were one instance of `other`, and nothing was
counted.

**Cause.** Services and instances shared one limit, and each pod takes a name for good.

**Fix.** Services and containers have a limit each. A container past it is numbered as a process is, and numbers are
used again. Services past theirs are still separate instances. Both are counted as `programs_past_name_limit`.

**Test.** `pods_that_have_come_and_gone_take_no_name_from_a_new_service`.

**Cost.** Up to three times as many names in memory.

**Left, and not taken.** After 16,384 different services, new ones are still `other`, because names are never freed.
