"""The demo has a fault of 20 s in each minute. In four minutes, no incident may cover more than one of them.

About every second start shows that, so three demos run side by side. This scene has no control.
"""

import time

from lib.records import Server, spawn
from lib.sandbox import REQPATH, main, until


class Demo(Server):
    def __init__(self, port):
        self.ports = [port]
        spawn(f"demo-{port}", REQPATH, "demo", "--port", port)
        until("the demo answers", 60, lambda: self.get("/api/v1/status"))

    def lengths_s(self):
        incidents = self.need("/api/v1/incidents")["incidents"]
        assert incidents, "the demo has no incident"
        now_ms = time.time_ns() // 10**6
        # One that goes on may have ended up to 50 s ago.
        return [max(0, (it["until_ms"] or now_ms - 50_000) - it["since_ms"]) // 1000 for it in incidents]


def scene():
    demos = [Demo(port) for port in (7700, 7800, 7900)]
    time.sleep(240)
    lengths = [demo.lengths_s() for demo in demos]
    print(f"the demos' incidents last {lengths} s")
    return max(map(max, lengths)) > 70


main(scene)
