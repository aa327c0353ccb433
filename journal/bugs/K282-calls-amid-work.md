# K282: calls amid some requests' work passed as sure background work

**Found by** an independent tester (a model).

**How it showed.** One request in ten, of 600 at once, called a database between two waits. None of 2,324 links was right. There was no flag, 1,914 of
the calls were sure background work, and their requests were rated 0.987.

**Cause.** Four things in `holders.rs`, which weighs whether lone calls are a job's or those of requests that pause.

- Its prior fell with the share of requests that would call, so rare calls began as sure background work. In a crowd no evidence ever moves that.
- Only calls over 0.6 counted towards the flag, and the prior is 0.3.
- A request's risk was averaged over both readings. But one reading holds for the whole process.
- Only single methods could hold a class. With six routes that each seldom call, none suited it.

**Fix.** Rarity is no evidence, unless the requests all take equally long or the class is mostly linked. Unproven calls count as lost. A request is sure only
if it would be so under either reading. All methods together are a further holder.

**Tried in vain.** Charging every request the full risk of every unproven class. Traces of `marrowgate` were then rated 5.0 points too low, against 2.6.

**Tests.** `background.rs` in the link crate: five shares and loads, one route or six, and two processes that must stay sure.

**Cost.** A job that calls at random beside a crowd of waiting requests leaves the same records. Without probes its traces are now unsure, and its process is flagged if the job makes over 7% of the calls.

**Left.** Timing cannot link these calls.
