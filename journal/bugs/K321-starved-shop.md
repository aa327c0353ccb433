# K321: the shop's check failed for want of cores

**Found by** an independent tester (a model).

**How it showed.** `.ci/checks/shop` failed in 4 of 4 runs on one machine. In two its ten stacks starved. In one `busy` saturated Express, beside the upgrade check. The fourth was a wrong verdict, which has its own entry.

**Cause.** Ten stacks shared 22 cores, and each one's start and end slowed the others.

**Fix.** Each stack gets at least 8 cores of its own, and at most two have probes at a time. The check has the machine to itself. Loads, limits and verdicts are as they were.
All eight scenes now run with the agent's defaults, where two did (C21), and again without probes.

**Cost.** About five more minutes of CI.
