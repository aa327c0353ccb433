"""Checks the agent's reading of real traffic against tshark's, and against Redis's own counts."""

import re
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import traffic
from common import REQPATH, Span, expect, expect_proven, read_spans, run_all
from harness import sandbox
from harness.sandbox import Host, run

DISSECTORS = {traffic.HTTP1: "http", traffic.HTTP2: "http2", traffic.GRPC: "http2", traffic.MYSQL: "mysql"}
MYSQL_UNANSWERED = {"1", "24", "25"}


def spans_of(pcap: Path) -> list[Span]:
    run(REQPATH, "agent", "--pcap", pcap, "--out", pcap.with_suffix(".jsonl"))
    return [span for span in read_spans(pcap.with_suffix(".jsonl")) if span["kind"] == "server"]


def verb(text: str) -> str:
    return text.split()[0].rstrip(";").upper()


@dataclass
class Comparison:
    pcap: Path
    spans: list[Span]

    def at(self, port: int) -> list[Span]:
        spans = [span for span in self.spans if span["local"].endswith(f":{port}")]
        expect(len(spans) > 20, True, f"enough calls to port {port}")
        return spans

    def tshark(self, port: int, field: str, only: str = "tcp") -> list[tuple[str, int, str]]:
        """Each value of a field, with the client's port and the time of the packet that completed its message."""
        fields = [word for name in ("tcp.port", "frame.time_epoch", field) for word in ("-e", name)]
        decode = ("-d", f"tcp.port=={port},{DISSECTORS.get(port, 'pgsql')}", "-o", "tcp.reassemble_out_of_order:TRUE")
        output = ("-Y", f"tcp.port=={port} && {field} && {only}", "-T", "fields", "-E", "aggregator=~", *fields)
        lines = run("tshark", "-n", "-r", self.pcap, *decode, *output, errors="replace").splitlines()
        rows = [line.split("\t", 2) for line in lines]
        return [
            (next(end for end in ports.split("~") if end != str(port)), int(seconds.replace(".", "")), value)
            for ports, seconds, values in rows
            for value in values.split("~")
        ]

    def values(self, port: int, field: str, only: str = "tcp") -> Counter[str]:
        return Counter(value for _, _, value in self.tshark(port, field, only))

    def ends(self, port: int) -> Counter[tuple[str, int, str]]:
        return Counter((span["peer"].rsplit(":", 1)[1], span["end_ns"], str(span["status"])) for span in self.at(port))

    def verbs(self, port: int) -> Counter[str]:
        return Counter(span["method"].split()[0] for span in self.at(port))

    def http1(self) -> str:
        port = traffic.HTTP1
        expect(self.verbs(port), self.values(port, "http.request.method"), "methods")
        ends = Counter(row for row in self.tshark(port, "http.response.code") if row[2] != "100")
        expect(self.ends(port) - ends, ends - self.ends(port), "statuses and end times that the other lacks")
        return f"{ends.total()} calls agree on method, status and end time"

    def http2(self) -> str:
        port, spans = traffic.HTTP2, self.at(traffic.HTTP2)
        paths = [(client, at, path.split("?")[0]) for client, at, path in self.tshark(port, "http2.headers.path")]
        found = Counter((span["peer"].split(":")[1], span["method"].split()[1]) for span in spans)
        expect(found, Counter((client, path.replace("7", "{id}")) for client, _, path in paths), "paths")
        expect(Counter(str(span["status"]) for span in spans), self.values(port, "http2.headers.status"), "statuses")
        ends = self.tshark(port, "http2.flags.end_stream", f"tcp.srcport=={port}")
        expect(sorted(span["end_ns"] for span in spans), sorted(at for _, at, flag in ends if flag == "1"), "end times")
        return f"{len(spans)} calls agree on path, status and end time"

    def grpc(self) -> str:
        port, spans = traffic.GRPC, self.at(traffic.GRPC)
        expect(self.verbs(port), self.values(port, "http2.headers.path"), "methods")
        fields = zip(self.tshark(port, "http2.header.name"), self.tshark(port, "http2.header.value"), strict=True)
        expect(self.ends(port), Counter(value for name, value in fields if name[2] == "grpc-status"), "statuses")
        return f"{len(spans)} calls agree on method, status and end time"

    def postgres(self) -> str:
        port, spans = traffic.POSTGRES, self.at(traffic.POSTGRES)
        messages = self.tshark(port, "pgsql.type")
        ends = Counter((client, at, "0") for client, at, kind in messages if kind == "Ready for query")
        expect(self.ends(port), ends, "end times")
        expect(sum(span["error"] for span in spans), sum(kind == "Error" for _, _, kind in messages), "errors")
        tags = {(client, at): verb(tag) for client, at, tag in self.tshark(port, "pgsql.tag")}
        for span in spans:
            own = span["method"].split()[0]
            tag = tags.get((span["peer"].split(":")[1], span["end_ns"]), own)
            expect(own, "END" if (tag, own) == ("COMMIT", "END") else tag, "verb")
        # No list has the word `pgbench`, so it is a keyed hash.
        (update,) = {
            span["method"] for span in spans if re.fullmatch(r"UPDATE \{[0-9a-f]{6}\}_branches", span["method"])
        }
        statements = Counter(span["statement"] for span in spans if span["method"] == update)
        # Nor has any the column `bbalance`.
        (column,) = set(re.findall(r" SET (\{[0-9a-f]{6}\})", " ".join(statements)))
        expect(statements, {f"{update} SET {column} = {column} + ? WHERE bid = ?": 120}, "statements")
        return f"{len(spans)} calls agree on verb, outcome and end time"

    def mysql(self) -> str:
        port, spans = traffic.MYSQL, self.at(traffic.MYSQL)
        commands = self.tshark(port, "mysql.command", "mysql.packet_number==0")
        asked = Counter(kind for _, _, kind in commands if kind not in MYSQL_UNANSWERED)
        expect(len([span for span in spans if span["method"] != "login"]), asked.total(), "commands")
        queries = Counter(verb(text) for _, _, text in self.tshark(port, "mysql.query", "mysql.command==3"))
        expect(queries - self.verbs(port), Counter(), "verbs that the agent lacks")
        expect(self.verbs(port).keys() - queries.keys(), {"login", "PREPARE"}, "other names")
        errors = Counter(str(span["status"]) for span in spans if span["error"])
        expect(errors, self.values(port, "mysql.error_code", "mysql.error_code!=65535"), "errors")
        sent = self.tshark(port, "tcp.len", f"tcp.srcport=={port} && tcp.len>0")
        for client in {client for client, _, _ in sent}:
            calls = [span for span in spans if span["peer"].endswith(f":{client}")]
            for call, next_ns in zip(calls, [span["start_ns"] for span in calls[1:]] + [2**63], strict=True):
                expect(call["end_ns"], max(at for to, at, _ in sent if to == client and at < next_ns), "end time")
        return f"{len(spans)} calls agree on verb, error code and end time"

    def redis(self, statistics: str) -> str:
        counts = Counter[str]()
        for name, calls in re.findall(r"cmdstat_(\w+).*?:calls=(\d+)", statistics):
            counts["send" if name in ("lpush", "rpush") else name.upper()] += int(calls)
        expect(self.verbs(traffic.REDIS), counts, "commands")
        errors = sum(map(int, re.findall(r"errorstat_\w+:count=(\d+)", statistics)))
        expect(sum(span["error"] for span in self.at(traffic.REDIS)), errors, "errors")
        return f"{counts.total()} calls agree with Redis on command and outcome"

    def tls(self, log: str) -> str:
        verbs = self.verbs(traffic.TLS)
        expect(verbs.pop("unreadable", 0) > 0, True, "a mark for HTTP/2")
        expect(verbs, Counter(TLS=traffic.TLS_CALLS), "turns")
        expect("3 multiplexed_connections" in log and f":{traffic.TLS} is multiplexed" in log, True, log)
        return f"{traffic.TLS_CALLS} requests gave as many turns, and HTTP/2 inside TLS was reported"

    def same_calls(self, others: list[Span]) -> None:
        ours, theirs = (
            Counter((span["peer"], span["seq"], span["method"], span["status"], span["error"]) for span in spans)
            for spans in (self.spans, others)
        )
        expect(theirs - ours, ours - theirs, "calls that the other lacks")

    def live(self, spans: list[Span]) -> None:
        """Only a live agent tells redis-benchmark from the servers at its address, and so knows it for a consumer."""
        self.same_calls([span for span in spans if span.get("exchange") != "process"])
        pops = [span for span in self.at(traffic.REDIS) if span["method"] in ("LPOP", "RPOP")]
        elements = sum(span["resp_bytes"] > len("$-1\r\n") for span in pops)
        messages = Counter((span["service"], span["method"]) for span in spans if span.get("exchange") == "process")
        # Its list is `mylist`, which is no word either.
        outlines = [(service, re.sub("[0-9a-f]{6}", "#", method), n) for (service, method), n in messages.items()]
        expect(outlines, [("redis-benchmark", "process {#}", elements)], "messages")


def main() -> None:
    sandbox.enter()
    folder = sandbox.make_folder()
    host = Host("protocols", folder)
    traffic.start_servers(host)
    links = {"ethernet": ("-i", "lo"), "cooked": ("-i", "any", "-y", "LINUX_SLL"), "cooked2": ("-i", "any")}
    recorders = [host.start_tcpdump(folder / f"{name}.pcap", "--nano", *options) for name, options in links.items()]
    # It must agree with the recordings, which hold no plain text.
    agent = host.start_agent(REQPATH, "--no-tls-probes", "--out", folder / "live.jsonl")
    traffic.talk(host)
    # tcpdump leaves out what came in its last second.
    time.sleep(2)
    log = agent.stop()
    for recorder in recorders:
        expect("\n0 packets dropped by kernel" in recorder.stop(), True, "a whole recording")
    statistics = host.run("redis-cli", "INFO", "commandstats", "errorstats")

    pcap = folder / "ethernet.pcap"
    run("editcap", "-F", "pcapng", pcap, folder / "wireshark.pcapng")
    ours = Comparison(pcap, spans_of(pcap))
    live = [span for span in read_spans(folder / "live.jsonl") if span["kind"] == "server"]
    run_all({
        "HTTP/1": ours.http1,
        "HTTP/2": ours.http2,
        "gRPC": ours.grpc,
        "PostgreSQL": ours.postgres,
        "MySQL": ours.mysql,
        "Redis": lambda: ours.redis(statistics),
        "TLS": lambda: ours.tls(log),
        "live capture": lambda: ours.live(live),
        "Linux cooked v1": lambda: ours.same_calls(spans_of(folder / "cooked.pcap")),
        "Linux cooked v2": lambda: ours.same_calls(spans_of(folder / "cooked2.pcap")),
        "pcapng": lambda: ours.same_calls(spans_of(folder / "wireshark.pcapng")),
        "nothing unproven": lambda: expect_proven(ours.spans + read_spans(folder / "live.jsonl")),
        "privacy": lambda: expect("CANARY" in (log + (folder / "live.jsonl").read_text()).upper(), False, "a leak"),
    })  # fmt: skip


if __name__ == "__main__":
    main()
