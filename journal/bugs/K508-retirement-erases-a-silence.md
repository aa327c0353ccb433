# K508: `retire-host` gave the all-clear for the host's silence

**Found by** an independent tester (a model).

**How it showed.** A host with no monitored peers was cut off, failed every request for 25 s, and was retired. The overview of those 25 s turned from `unknown` to `calm`, and searches stopped warning.

**Cause.** A retirement left a period of loss only if a node had heard of a backlog. A host that is cut off tells of none.

**Fix.** The book notes when a host was retired whose agent had not stopped. Its silence until then is a period of loss, up to the ten minutes after which verdicts take any silent host to be gone.

**Test.** `the_silence_before_a_retirement_may_be_a_loss_unless_the_agent_had_stopped`. Its neighbour expected no period after such a retirement, which was this bug.

**Cost.** An optional field in checkpoints. After a prompt `retire-host`, the all-clear comes back only for periods that begin after the order.
