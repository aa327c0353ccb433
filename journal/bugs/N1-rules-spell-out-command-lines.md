# N1: the cluster's rules can spell out a command line

**Found by** reading, and shown by an independent tester (a model): three orders read a password of six letters in 40 s, under default settings.

**Cause.** A rule's `command` was sought in the whole command line, and the name that it gave told its author of the match.

**Fix.** Unless the host's own file says `cluster_may_reveal = true`, a cluster's `command` is sought only in the words that a service's name is made from anyway: the program, and its script's path.

| Option | Why not |
| --- | --- |
| Ignore `command` in the cluster's rules | Most rules name a script or a jar, and a rule that mutes by one would stop muting |
| Let rules that only mute see everything | Whether probes are off is visible, so each order gives one bit. A password takes about 40 orders |
| Match only whole arguments | One order can still try 10,000 guesses |

A muting rule whose `command` is plainly about arguments cannot be judged, so it mutes all that fit its other conditions. That tells its author nothing.

**Cost.** A cluster's rule that told two processes apart by an argument no longer applies by default, nor does one that mutes by a bare word among the arguments. The changelog has the step.

**Tests.** `the_cluster_learns_of_arguments_only_if_the_host_allows_it` and `a_programs_words_hold_none_of_its_arguments`.

## What the fix's tester found

An independent tester (a model) broke the first version in two ways.

| Found | Cause | Change |
| --- | --- | --- |
| Five of seven muting rules missed their script, such as `server.py`, and TLS was read | The script was looked up again by the service's name, which may be its folder's | It is the word at which the runtime's own grammar finds it, and the program is taken as it was typed |
| `command = "python3 secretd.py"` muted the whole host | Any space was taken for the start of arguments | The rule's program and scripts must fit, and only its other words are taken on trust |
