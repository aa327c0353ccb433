# A refused call went to another copy of its service

**Found by** an independent tester (a model).

**How it showed.** Two copies of a Node service on one host lost their callee. 98 of 242 failed requests had no call, and surely named their own
service. Their refused connects were the other copy's background work.

**Cause.** A refused socket is gone before the agent can look, so the latest known caller of that server got every attempt.

**Fix.** The eBPF filter notes the process that runs when a SYN is first seen. An earlier fix believed that note, and was undone because a SYN that waits
in a queue passes under a bystander (`K14-guesses.md`). Now the note only chooses among the guesses: its process must have been named already, and its service must be
known to call that server. So no call goes to a bystander or is left out as reqpath's own, and no process gains a name. It still counts as a guess.
Six copies that each made 20 refused attempts now have 20 each, where they had 79, 29, 12 and none.

**Cost.** The filter looks up a place for every packet, where it did for those with data. Not measured.

**Test.** "copies of a service" in `capture/checks/owners.py`, which was seen to fail first.

**Left.** Without `CAP_BPF`, before Linux 6.10, or for a service that the agent has never seen call that server, the guess is as before, and its traces do not say so.
"brief connections, no CAP_BPF" in `owners.py` expects that fault. With or without `CAP_BPF`, each connection must have a span, and each wrong owner must count as a guess.
