# K677: a Python connection's task called for its first request

**Found by** `.ci/run`: `parents in tasks` in `.ci/checks/tls`. Of 600 calls of an aiohttp relay in TLS, 16 were observed under another request. It failed once in 25 runs
beside other load, and later on a quiet machine.

**Wrong guesses.** That the workspace's tests starved the check, so the checks that judge timing got stages of their own. That costs about two minutes of CI, and stays.
And that it took starved cores: 17 rounds beside six busy loops had no wrong call. Load only moved the moment at which the uprobes arrived.

**How it repeats.** Start the relay, have it followed with two lone requests, then connect 30 users at once, who ask five times each. Four of five runs had 1 to 6 wrong calls in 150,
all marked `answered`. The check's warm-up mostly used up that state unseen. It did not if the uprobes came after the warm-up's first requests.

**Cause.** In TLS a connection's first request is often read with the end of the handshake. The server then makes the connection's task right after that read, so the task passed for the request's.
It serves the later requests too, and their calls were taken for late calls of the first. One credit guarded against such tasks. But each first response added to it, though it tests nothing,
and it fell only at a second response. All calls that were sent before then were wrong. `Ancestry` had the same mistake for a server that answers in the connection's task, as with `asyncio.start_server`.

**Fix.** `Apartness`, which both rules now share. While a request is open that follows another on its connection and has no task of its own, late calls are linked only if such requests have been answered by tasks that were made for them.

| Tried | Runs with a wrong call | Most in 150 |
| --- | --- | --- |
| No fix, aiohttp and `start_server` on both loops | 13 of 15 | 30 |
| Any second response that is not from an outlived task is a pass | 2 of 38 | 18 |
| Only one from its own task is | 0 of 62 | 0 |

One connection whose task was made before its first read had vouched for all others.

**Tests.** `a_connections_task_that_is_made_after_its_first_read_does_not_go_on_for_that_request` fails without the fix. `a_late_call_keeps_its_request_beside_the_first_that_follows_on_its_connection` guards uvicorn's late calls.

**Cost.** The calls that were wrong get no observed parent until `Ancestry` has its proof, after 20 responses, and timing links them. With uvicorn, none of 12 runs had a wrong late call. One entry for each socket in two tables of bounded size.
