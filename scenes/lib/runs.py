"""The simulated shop as a load, with the statuses during it and its traces afterwards. Times count from its start."""

import threading
import time
from contextlib import suppress

from lib.loads import shop
from lib.sandbox import S, Unjudged, until


class Run:
    def __init__(self, rig, seconds):
        self.rig, self.seconds, self.statuses = rig, seconds, []
        load = shop(rig.folder, seconds)
        self.began, self.replay = time.time_ns(), rig.replay(load)
        threading.Thread(target=self.ask, daemon=True).start()

    def now(self):
        return (time.time_ns() - self.began) / S

    def wait_until(self, second):
        time.sleep(max(0, second - self.now()))

    def ask(self):
        for _ in range(1000):
            if status := self.rig.json("status?partial=true"):
                self.statuses.append((self.now(), status))
            time.sleep(0.7)

    def finish(self, limit_s=100):
        self.wait_until(self.seconds)
        with suppress(Unjudged):
            until("all is shipped", 40, lambda: self.replay.poll() is not None)
            self.rig.settle(limit_s)
        time.sleep(1)
        at = lambda ns: (ns - self.began) / S
        roots = [(it, it["spans"][0]) for it in self.rig.export()]
        self.requests = [
            (at(root["end_ns"]), at(it["sealed_ns"]), it.get("reasons", []))
            for it, root in roots
            if root["end_ns"] and root["kind"] == "server" and not it.get("caused_by")
        ]
        return self

    def late(self, since=0, until=1e9):
        """Of the requests that ended then: the late ones, and all."""
        marks = ["late" in why for ended, _, why in self.requests if since <= ended < until]
        if len(marks) < 50:
            raise Unjudged(f"only {len(marks)} requests")
        return sum(marks), len(marks)

    def print(self):
        for at in range(0, int(self.now()), 5):
            some = [it for it in self.requests if at <= it[0] < at + 5]
            waits = sorted(sealed - ended for ended, sealed, _ in some) or [0]
            told = [
                f"lag {it['lag_ms'] / 1000:5.1f} s, {it['ledger']['pending']:6} pending, nodes "
                f"{''.join(row['state'][0] for row in it['nodes'])}, hosts {[row['hosts'] for row in it['nodes']]}"
                for when, it in self.statuses
                if at <= when < at + 5
            ][-1:]
            print(
                f"{at:4} s: {len(some):4} requests, {sum('late' in it[2] for it in some):4} late, final in "
                f"{waits[len(waits) // 2]:5.1f} s (median), {waits[-1]:5.1f} s (most)",
                *told,
                sep="; ",
            )
