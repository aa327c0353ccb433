"""Scripted agents, which speak the wire format.

As the real one does, each sends a greeting, a batch every 250 ms with a true watermark and open list, an anchor once a
node has answered, old streams first, and counts that add up.
"""

import collections
import http.client
import random
import socket
import struct
import threading
import time
import zlib

from lib.sandbox import MS, say

TIME_MAX = (2**63 - 1) // 2


def ask(port, path, timeout=5, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        headers = {"Content-Type": "application/x-reqpath-shipment"} if body else {}
        connection.request("POST" if body else "GET", path, body, headers)
        reply = connection.getresponse()
        return reply.status, reply.headers, reply.read()
    except (OSError, http.client.HTTPException):
        return 0, {}, b""
    finally:
        connection.close()


def number(value):
    width = (max(value, 1).bit_length() - 1) // 7 + 1
    return ((value << 1 | 1) << width - 1).to_bytes(width, "little") if width <= 8 else b"\0" + struct.pack("<Q", value)


def signed(value):
    return number((value << 1 ^ value >> 63) & 2**64 - 1)


def text(value):
    return number(len(value.encode())) + value.encode()


def address(ip):
    return b"\x10" + socket.inet_pton(socket.AF_INET6, ip) if ":" in ip else b"\4" + socket.inet_aton(ip)


def read_numbers(data, count):
    at, values = 1, []
    for _ in range(count):
        width = 9 if data[at] == 0 else (data[at] & -data[at]).bit_length()
        values.append(int.from_bytes(data[at : at + width], "little") >> min(width, 8))
        at += width
    return values


class Span:
    """Times are true times. An agent adds its clock's error."""

    __slots__ = [
        "client",
        "end",
        "error",
        "host",
        "id",
        "instance",
        "local",
        "method",
        "opaque",
        "parent",
        "peer",
        "seq",
        "service",
        "shares",
        "sizes",
        "start",
        "status",
        "threads",
    ]
    ids = iter(range(random.getrandbits(62), 2**63))

    def __init__(
        self, host, service, client, method, start, end, local, peer, seq, status=200, error=False, parent=None
    ):
        self.id, self.host, self.service, self.instance, self.client, self.method = (
            next(Span.ids),
            host,
            service,
            f"{service}-1",
            client,
            method,
        )
        self.start, self.end, self.local, self.peer, self.seq, self.status, self.error = (
            start,
            end,
            local,
            peer,
            seq,
            status,
            error,
        )
        self.opaque, self.sizes, self.threads, self.shares, self.parent = False, None, None, None, parent

    @property
    def key(self):
        return f"{self.id:016x}"


def write_batch(host, watermark, spans, still_open, addresses, anchor=None, error_ns=0, lossy=False, last=False):
    out = [b"\2", text(host), signed(watermark), number(lossy | last << 1 | (anchor is not None) << 2)]
    out += [signed(anchor[0]), signed(anchor[1])] if anchor else []
    out += [number(len(addresses)), *map(address, addresses), number(8), number(0)]
    names, shapes, peers, previous = {}, {}, {}, watermark

    def is_new(table, key):
        size = len(table)
        out.append(number(table.setdefault(key, size)))
        return len(table) > size

    for rows, is_open in ((spans, False), (still_open, True)):
        out.append(number(len(rows)))
        for s in rows:
            end, status, error = (None, 0, None) if is_open else (s.end, s.status, s.error)
            near, far = (s.local[1], s.peer[1]) if s.client else (s.peer[1], s.local[1])
            flags = s.client | (error is not None) << 1 | bool(error) << 2 | s.opaque << 3 | (end is not None) << 4
            flags |= bool(s.sizes) << 5 | bool(s.threads) << 6 | (s.shares is not None) << 7
            if is_new(shapes, (s.service, s.instance, s.method, s.local[0], far, status, flags)):
                for name in (host, s.service, s.instance, s.method):
                    if is_new(names, name):
                        out.append(text(name))
                out += [address(s.local[0]), number(far), number(status), number(flags)]
            if is_new(peers, s.peer[0]):
                out.append(address(s.peer[0]))
            out += [struct.pack("<QIH", s.id, s.seq, near), signed(s.start + error_ns - previous)]
            previous = s.start + error_ns
            if end is not None:
                out.append(signed(end - s.start))
            if s.sizes:
                out += map(number, s.sizes)
            if s.threads:
                out += [number(s.threads[0]), number(s.threads[0] ^ s.threads[1])]
            if s.shares is not None:
                out.append(signed((s.id - s.shares + 2**63) % 2**64 - 2**63))
    return b"".join(out)


class Stream:
    def __init__(self):
        self.id, self.queue, self.next, self.captured, self.acknowledged = (
            random.getrandbits(64),
            collections.deque(),
            0,
            0,
            0,
        )
        self.ended = self.done = False

    def add(self, spans, cut, body):
        self.captured += len(spans)
        self.queue.append((self.next, spans, cut, body))
        self.next += 1

    def shipment(self, host, most=200):
        ended, queue, batches, size = self.ended, list(self.queue), [], 0
        for batch in queue[:most]:
            if batches and size + len(batch[3]) > 2 << 20:
                break
            batches.append(batch)
            size += len(batch[3])
        in_flight = sum(len(batch[1]) for batch in queue)
        out = b"\1" + text(host) + struct.pack("<Q", self.id)
        out += b"".join(
            map(
                number, (self.acknowledged + in_flight, self.acknowledged, in_flight, 0, 0, 0, int(ended), len(batches))
            )
        )
        out += b"".join(
            number(n) + number(len(spans)) + signed(cut) + number(len(body)) + body for n, spans, cut, body in batches
        )
        return out + struct.pack("<I", zlib.crc32(out)), ended and not batches, len(batches)


class Agent:
    """One host's agent. `add` gives it spans, which it reports as true time reaches them."""

    def __init__(self, cluster, host, addresses):
        self.ports, self.host, self.addresses = cluster.ports, host, list(addresses)
        self.port, self.future, self.open, self.streams, self.acknowledged = random.choice(self.ports), [], [], [], {}
        self.lock, self.running, self.is_cut_off, self.error_ns, self.delay_ns = threading.RLock(), None, False, 0, 0
        self.greeting, self.cluster_lead = None, None
        threading.Thread(target=self.send_all, daemon=True).start()
        threading.Thread(target=self.cut_all, daemon=True).start()

    def add(self, spans):
        with self.lock:
            self.future = sorted(self.future + list(spans), key=lambda span: -span.start)

    def start(self, clock_error_ns=0):
        with self.lock:
            now = time.time_ns()
            while self.future and self.future[-1].start < now - self.delay_ns:
                self.future.pop()
            self.error_ns, self.cluster_lead, self.running, self.open = clock_error_ns, None, Stream(), []
            self.running.add([], now + self.error_ns, write_batch(self.host, -TIME_MAX, [], [], self.addresses))
            self.streams.append(self.running)
            self.greeting = self.running
        return self

    def stop(self):
        """As after SIGTERM: what is open goes with no end."""
        with self.lock:
            self.cut(last=True)
            self.running.ended, self.running = True, None

    def cut(self, last=False):
        now = time.time_ns()
        watermark = now - 30 * MS - self.delay_ns
        while self.future and self.future[-1].start < watermark:
            self.open.append(self.future.pop())
        ended = [span for span in self.open if span.end is None or span.end < watermark]
        self.open = [span for span in self.open if span.end is not None and span.end >= watermark]
        if last:
            for span in self.open:
                span.end, span.status, span.error = None, 0, None
            ended, self.open = ended + self.open, []
        anchor = None if self.cluster_lead is None else (self.error_ns - self.cluster_lead, MS)
        body = write_batch(
            self.host, watermark + self.error_ns, ended, self.open, self.addresses, anchor, self.error_ns, last=last
        )
        self.running.add(ended, now + self.error_ns - (anchor[0] if anchor else 0), body)

    def cut_all(self):
        while True:
            time.sleep(0.25)
            with self.lock:
                if self.running:
                    self.cut()

    def send_all(self):
        while True:
            with self.lock:
                stream = self.greeting or (self.streams[0] if self.streams else None)
                is_dead = stream is not None and hasattr(stream, "crashed") and not self.running
                due = stream and (stream.queue or stream.ended) and not self.is_cut_off and not is_dead
                request = due and stream.shipment(self.host, 1 if self.greeting else 200)
            if not request:
                time.sleep(0.02)
                continue
            code, _, body = ask(self.port, "/api/ingest", 2.5, request[0])
            if code != 200:
                if code not in (0, 503):
                    say(f"{self.host}: ingest answers {code} {body[:200]}")
                self.port = random.choice(self.ports)
                time.sleep(0.15)
                continue
            next_number, _, replied = read_numbers(body, 3)
            with self.lock:
                lead = (replied >> 1) - time.time_ns()
                if self.cluster_lead is None or abs(lead) > 500 * MS or abs(self.cluster_lead) > 500 * MS:
                    self.cluster_lead = lead if abs(lead) > 500 * MS else 0
                self.greeting, taken = None if self.greeting is stream else self.greeting, 0
                while stream.queue and stream.queue[0][0] < next_number and taken < request[2]:
                    spans, taken = stream.queue.popleft()[1], taken + 1
                    stream.acknowledged += len(spans)
                    self.acknowledged.update((span.key, span) for span in spans)
                if request[1]:
                    self.streams.remove(stream)
            if taken < request[2]:
                time.sleep(0.4)

    def has_shipped_all(self):
        return not any(stream.queue for stream in self.streams)


def call(caller, callee, method, start, end, parent=None):
    """Both sides of one call. Each party is (host, service, address), and a host of None has no agent."""
    near, far, seq, spans = (caller[2], random.randrange(20000, 60000)), (callee[2], 8080), random.getrandbits(32), []
    if caller[0]:
        spans.append(Span(caller[0], caller[1], True, method, start, end, near, far, seq, parent=parent))
    if callee[0]:
        spans.append(
            Span(
                callee[0],
                callee[1],
                False,
                method,
                start + 200_000,
                end - 200_000,
                far,
                near,
                seq,
                parent=spans[0] if spans else None,
            )
        )
    return spans


def user():
    return None, None, f"198.51.{random.randrange(256)}.{random.randrange(1, 255)}"
