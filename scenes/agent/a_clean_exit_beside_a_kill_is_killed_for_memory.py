"""A batch job passes its own group's limit, and the kernel kills it. Half a second later an unrelated service is
restarted with SIGTERM. No span of that service may say `killed_for_memory`.

With --control the job stays within its limit.
"""

import sys
import time

from lib.host import agent, cluster, python_service, start, strains, traces, users
from lib.sandbox import CONTROL, group, listening, main, within


def scene():
    serve = lambda: python_service("rates", 8080, "def answer(request): time.sleep(0.005)")
    rates = serve()
    listening(8080)
    cluster()
    agent()
    load = users(30, 20)
    time.sleep(12)
    job = start(
        "job",
        *within(group("memory", "job", limit_in_bytes=48 << 20)),
        sys.executable,
        "-c",
        f"b'x' * ({1 if CONTROL else 200} << 20)",
    )
    assert job.wait() == (0 if CONTROL else -9)
    time.sleep(0.5)
    rates.terminate()
    assert rates.wait() == -15
    serve()
    load.wait()
    count, marks = strains(traces(), "rates")
    assert count > 300
    print(f"{marks['killed_for_memory']} of its {count} requests say that it was killed for memory")
    return marks["killed_for_memory"] > 0


main(scene)
