# K463: a check asked for the worker of a connection that had gone

**Found by** running `.ci/checks/agent` again and again on busy cores.

**How it showed.** Without probes, 1 of nginx's 160 calls named no worker.

**Cause.** The kernel had given 9 of the 16 clients to one worker, which keeps 8 connections. That happens in about 3% of runs. The ninth connection closed after one call, before any look could find its socket.
The agent counts such a call as a guess. With 3 kept connections, 11 of 12 runs failed so, and each of the 40 calls was the only one on its connection, and was counted.

**Fix.** The check was wrong. Without probes it now excuses a call with no worker, but only one that is alone on its connection and counted as a guess.

**Tried.** Letting nginx keep 16 connections passed 12 of 12 runs. But that eased the workload, as an independent model pointed out.
