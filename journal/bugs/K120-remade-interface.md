# K120: `--interface` went blind when the interface was made again

**Found by** an independent tester (a model).

**How it showed.** None of 20 later calls had a span, and nothing was counted.

**Cause.** Names became indexes once.

**Fix.** A netlink notice makes the agent look the names up again, attach new filters, and count `remade_interfaces` as
a possible loss.

**Test.** "an interface made again" in `capture/checks/changes.py`.

**Cost.** Three more descriptors.
