# K506: answers did not warn of a silent namesake

**Found by** an independent tester (a model), and by the fault judge's first seeds with namesakes.

**How it showed.** One of two agents under a name was cut off for 35 s while all its requests failed. The host was `prompt`, the overview calm, and a search found 0 of 149 requests with no warning.

**Cause.** A host's lag went by the newest watermark of any of its agents.

**Fix.** It goes by an agent that [its roll](K244-namesake-vouches-for-a-silent-one.md) has missed for 6.5 s, for up to 10 minutes.

**Test.** `a_host_is_late_while_one_of_its_clashing_agents_is_silent`.

**Cost.** A namesake that dies with no farewell takes the all-clear for those 10 minutes, as a host does.
