"""Thirty hosts ship for 200 s. Two nodes of five then go down, and each host goes back to a snapshot of its start.

Each ships a new request under a batch number that it had used before. Every one that is acknowledged must be stored.

With --control no node goes down.
"""

import copy
import random
import time

from lib import agents as w
from lib.sandbox import CONTROL, FOLDER, MS, S, main, until
from lib.sites import Rig
from lib.traffic import at_once, chain


class Host:
    def __init__(self, rig, number):
        self.rig, self.name, self.address, self.stream = rig, f"web-{number}", f"10.1.0.{number}", w.Stream()
        self.stream.add([], time.time_ns(), w.write_batch(self.name, -w.TIME_MAX, [], [], [self.address]))

    def cut(self, now_ns):
        [span] = spans = chain(now_ns - 100 * MS, (self.name, "web", self.address))
        self.stream.add(spans, now_ns, w.write_batch(self.name, now_ns - 30 * MS, spans, [], [self.address], (0, MS)))
        return span

    def ship(self):
        """Says whether all of its batches are acknowledged."""
        stream, port = self.stream, 21000 + random.choice(list(self.rig.nodes))
        code, _, body = w.ask(port, "/api/ingest", 5, stream.shipment(self.name)[0])
        while code == 200 and stream.queue and stream.queue[0][0] < w.read_numbers(body, 1)[0]:
            stream.acknowledged += len(stream.queue.popleft()[1])
        return not stream.queue


def ship_for(hosts, seconds):
    began_ns = time.time_ns()
    for now_ns in range(began_ns + 250 * MS, began_ns + seconds * S, 250 * MS):
        time.sleep(max(0, now_ns - time.time_ns()) / S)
        for host in hosts:
            host.cut(now_ns)
        if time.time_ns() < now_ns + 250 * MS:
            at_once(Host.ship, hosts)
    until("all is shipped", 30, lambda: all(at_once(Host.ship, hosts)))


def scene():
    rig = Rig(FOLDER, "-----").up()
    hosts = [Host(rig, number) for number in range(1, 31)]
    ship_for(hosts, 5)
    snapshots, snapshot_ns = [copy.deepcopy(it.stream) for it in hosts], time.time_ns()
    ship_for(hosts, 200)
    if not CONTROL:
        rig.kill(4, 5)
    time.sleep(15)
    for host, snapshot in zip(hosts, snapshots):
        host.stream = snapshot
    new = [it.cut(snapshot_ns + 250 * MS) for it in hosts]
    until("all is acknowledged", 40, lambda: all(at_once(Host.ship, [it for it in hosts if it.stream.queue])))
    if not CONTROL:
        rig.start(4, 5)
    ship_for(hosts, 30)
    rig.settle()
    # A branch's spans get other ids.
    stored = {(span["host"], span["seq"]) for it in rig.export() for span in it["spans"]}
    lost = sum((it.host, it.seq) not in stored for it in new)
    print(f"{lost} of {len(new)} acknowledged requests are not stored")
    return lost


main(scene, 500)
