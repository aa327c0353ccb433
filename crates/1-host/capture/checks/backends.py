"""Checks stores, queues, DNS, FastCGI, SMTP and Thrift with real clients, against tshark.

The servers are real too, but for SQL Server and Cassandra.
"""

import os
import re
import sys
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from common import REQPATH, Span, expect, expect_proven, read_spans, run_all, start_nginx
from harness import sandbox
from harness.sandbox import Host, Process, run

MONGODB, MEMCACHED, AMQP, NATS, DNS, FASTCGI, SMTP = 27017, 11211, 5672, 4222, 53, 9000, 25
SQL_SERVER, CASSANDRA, MQTT, THRIFT = 1433, 9042, 1883, range(9090, 9094)
MQTT_WORKER = "127.0.0.3"
# How soon after a request the manual lets a close be in doubt.
HALF_CLOSE_NS = 50_000_000
# The agent ends a consumer's work this long after its last call.
TURN_NS = 10_000
WORK_PAUSE_NS_MAX = 250_000_000
CLIENTS = Path(__file__).with_name("clients")
PAGE = "<?php if (str_contains($_SERVER['REQUEST_URI'], 'broken')) oops(); echo str_repeat('CANARY', 30000);"


def start_servers(host: Host) -> int:
    """Gives the port of Kafka's broker, which is the one inside librdkafka."""
    folder = host.folder
    (folder / "plugins").write_text("[].")
    places = {"MNESIA_BASE": "mq", "LOG_BASE": "", "ENABLED_PLUGINS_FILE": "plugins"}
    settings = {f"RABBITMQ_{name}": str(folder / place) for name, place in places.items()}
    settings |= {"HOME": str(folder), "RABBITMQ_NODENAME": "rabbit@localhost", "PATH": os.environ["PATH"]}
    host.serve("rabbitmq", AMQP, "/usr/lib/rabbitmq/bin/rabbitmq-server", env=settings)
    (folder / "mongodb").mkdir()
    host.serve("mongodb", MONGODB, "mongod", "--dbpath", folder / "mongodb", "--nounixsocket")
    host.serve("memcached", MEMCACHED, "memcached", "-u", "nobody")
    host.serve("nats", NATS, "nats-server", "--trace", "--jetstream", "--store_dir", folder)
    records = ("--local=/shop.internal/", "--host-record=rates.shop.internal,10.0.0.7")
    host.serve("dns", DNS, "dnsmasq", "--no-daemon", "--no-resolv", "--conf-file=/dev/null", *records)
    (folder / "index.php").write_text(PAGE)
    pool = f"listen = 127.0.0.1:{FASTCGI}\npm = static\npm.max_children = 2\nphp_flag[display_errors] = off"
    (folder / "fpm.conf").write_text(f"[global]\nerror_log = {folder}/fpm.log\n[www]\n{pool}\n")
    host.serve("php", FASTCGI, next(Path("/usr/sbin").glob("php-fpm*")), "-nFR", "-y", folder / "fpm.conf")
    script = f"include /etc/nginx/fastcgi_params; fastcgi_param SCRIPT_FILENAME {folder}/index.php;"
    start_nginx(host, 80, f"server {{ location / {{ {script} fastcgi_pass 127.0.0.1:{FASTCGI}; }} }}")
    certificate, key = folder / "mail.crt", folder / "mail.key"
    run("openssl", "req", "-x509", "-nodes", "-subj", "/CN=mx.test", "-out", certificate, "-keyout", key)
    host.start("smtp", sys.executable, CLIENTS / "mail.py", "serve", SMTP, certificate, key).wait_to_say("serving")
    host.serve("mocks", THRIFT[-1], sys.executable, CLIENTS / "mocks.py", certificate, key)
    (folder / "topics").write_text("user shop\ntopic orders\ntopic ready\ntopic jobs\ntopic results\n")
    rights = f"user root\nallow_anonymous true\nacl_file {folder}/topics"
    (folder / "mosquitto.conf").write_text(f"listener {MQTT} 127.0.0.1\n{rights}\n")
    host.serve("mosquitto", MQTT, "mosquitto", "-c", folder / "mosquitto.conf")
    broker = host.start("kafka", sys.executable, CLIENTS / "drivers.py", "broker").wait_to_say("port=")
    return int(re.findall(r"port=(\d+)", broker.log.read_text())[0])


def talk(host: Host, kafka: int) -> None:
    host.run(sys.executable, CLIENTS / "drivers.py", kafka, timeout=120)
    host.run("node", CLIENTS / "drivers.js", kafka, timeout=120)
    host.run(sys.executable, CLIENTS / "enterprise.py", timeout=120)
    for transport in ["+notcp", "+tcp"]:
        host.run("dig", "@127.0.0.1", transport, "rates.shop.internal", "canary77.shop.internal", "example.com")
    for path in ["/orders/8812?key=CANARY", "/api/errors?broken"]:
        host.run("curl", "--silent", "--user", "me:CANARY", "--data", "CANARY", f"http://127.0.0.1{path}")
        request = (f"SCRIPT_FILENAME={host.folder}/index.php", "REQUEST_METHOD=POST", f"REQUEST_URI={path}")
        # It gives up when a pipe for its output is full.
        client = f"/usr/bin/cgi-fcgi -bind -connect 127.0.0.1:{FASTCGI} >/dev/null"
        host.run("env", "-i", *request, "/bin/sh", "-c", client, input="")
    envelope = ("--mail-from", "CANARY@shop.test", "--mail-rcpt", "CANARY@shop.test")
    host.run("curl", "--silent", "--user", "me:CANARY", *envelope, "-T", "-", "smtp://127.0.0.1", input="CANARY")
    host.run(sys.executable, CLIENTS / "mail.py", "send", SMTP)


@dataclass
class Comparison:
    pcap: Path
    spans: list[Span]

    def at(self, port: int) -> list[Span]:
        """The spans of the end that connected."""
        return [span for span in self.spans if span["peer"].endswith(f":{port}")]

    def calls(self, port: int, protocol: str, wanted: dict[str, int]) -> None:
        """Of the names that are wanted, each as `name status outcome`."""
        spans, names = self.at(port), {call.rsplit(" ", 2)[0] for call in wanted}
        expect({span["protocol"] for span in spans}, {protocol}, "protocols")
        expect({span["method"] for span in spans} & {"unknown", "unreadable"}, set(), "calls that were not read")
        named = [span for span in spans if span["method"] in names]
        expect(Counter(f"{it['method']} {it['status']} {it.get('outcome')}" for it in named), Counter(wanted), "calls")

    def tshark(self, port: int, dissector: str, field: str, only: str) -> list[tuple[int, str]]:
        """Each value of a field, with the time of the packet that completed its message."""
        fields = ("-Y", f"{field} && {only}", "-T", "fields", "-e", "frame.time_epoch", "-e", field)
        # Two cores may send one socket's packets out of order, and by default tshark does not wait for the earlier.
        reading = ("-o", "tcp.reassemble_out_of_order:TRUE", "-d", f"tcp.port=={port},{dissector}")
        lines = run("tshark", "-n", "-r", self.pcap, *reading, *fields).splitlines()
        rows = [line.split("\t") for line in lines]
        return [(int(seconds.replace(".", "")), value) for seconds, values in rows for value in values.split(",")]

    def ends(self, spans: list[Span], times: list[int]) -> str:
        expect(sorted(span["end_ns"] for span in spans), sorted(times), "end times")
        return f"{len(spans)} calls agree with tshark on their end"

    def messages(self, port: int) -> None:
        """Each message is processed once, under the key with which it was sent."""
        sent, processed = (
            Counter(span["message_key"] for span in self.at(port) if span["method"] == f"{verb} orders")
            for verb in ("send", "process")
        )
        expect((processed, set(sent.values())), (sent, {1}), "keys")

    def mongodb(self) -> str:
        wanted = {"insert shipments 0 ok": 6, "insert shipments 11000 rejected": 6, "find shipments 0 ok": 6}
        self.calls(MONGODB, "mongodb", wanted | {"getMore shipments 0 ok": 6, "find shipments 2 rejected": 6})
        spans = [span for span in self.at(MONGODB) if span.get("exchange") != "one_way"]
        replies = {at for at, _ in self.tshark(MONGODB, "mongo", "mongo.response_to", f"tcp.srcport=={MONGODB}")}
        expect({span["end_ns"] for span in spans if span["method"].endswith("shipments")} - replies, set(), "end times")
        beats = [span for span in spans if span["method"] in ("hello", "isMaster")]
        expect([span for span in beats if span["error"]], [], "heartbeats that were cut off")
        return f"{len(spans)} calls"

    def memcached(self) -> str:
        wanted = {"set 0 ok": 2, "get 0 ok": 3, "get 1 ok": 1, "incr 0 rejected": 1, "incr 6 rejected": 1}
        self.calls(MEMCACHED, "memcached", wanted | {"set 0 None": 1})
        in_text = {at for at, _ in self.tshark(MEMCACHED, "memcache", "memcache.response", f"tcp.srcport=={MEMCACHED}")}
        # tshark does not follow a value of the text protocol across packets, or read its errors.
        short = [span for span in self.at(MEMCACHED)[:-4] if 0 < span.get("resp_bytes", 0) < 10]
        expect((len(short), {span["end_ns"] for span in short} - in_text), (2, set()), "end times")
        replies = self.tshark(MEMCACHED, "memcache", "memcache.status", "memcache.magic==0x81")
        return self.ends(self.at(MEMCACHED)[-4:], [at for at, _ in replies])

    def amqp(self) -> str:
        wanted = {"send orders 0 ok": 6, "send orders 0 None": 6, "send missing 404 rejected": 2}
        wanted |= {"login 0 ok": 2, "login 403 rejected": 2}
        self.calls(AMQP, "amqp", wanted | {"process orders 0 ok": 10, "process orders 0 error": 2})
        self.messages(AMQP)
        methods = self.tshark(AMQP, "amqp", "amqp.method.method", f"tcp.dstport=={AMQP}")
        processed = [span for span in self.at(AMQP) if span["kind"] == "server"]
        return self.ends(processed, [at for at, method in methods if method in ("80", "120")])

    def kafka(self, port: int) -> str:
        self.calls(port, "kafka", {"send orders 0 ok": 8, "process orders 0 None": 8})
        self.messages(port)
        replies = self.tshark(port, "kafka", "kafka.partition_id", "kafka.response_key==0")
        sends = [span for span in self.at(port) if span["method"] == "send orders"]
        # The first four are librdkafka's, of whose version tshark may read only the headers.
        answered = {at for at, _ in self.tshark(port, "kafka", "kafka.correlation_id", f"tcp.srcport=={port}")}
        expect({span["end_ns"] for span in sends} - answered, set(), "end times")
        return self.ends(sends[4:], [at for at, _ in replies[-4:]])

    def nats(self) -> str:
        wanted = {"send orders 0 ok": 2, "send orders 0 None": 2, "process orders 0 ok": 2, "process orders 0 None": 2}
        self.calls(NATS, "nats", wanted | {"send user.{id} 503 error": 2, "send jobs 0 ok": 2})
        self.messages(NATS)
        # tshark 4.0 does not read it, so the server's own trace stands in.
        traced = re.findall(r"(?:<<-|->>) \[H?(PUB|MSG) (orders|jobs) ", self.pcap.with_name("nats.log").read_text())
        names = Counter(f"{'send' if verb == 'PUB' else 'process'} {subject}" for verb, subject in traced)
        expect(
            Counter(it["method"] for it in self.at(NATS) if it["method"].endswith(("orders", "jobs"))), names, "names"
        )
        return f"{names.total()} messages agree with the server's trace"

    def sql_server(self) -> str:
        wanted = {"login 0 ok": 2, "SELECT orders 0 ok": 2, "INSERT carts 2627 rejected": 2, "EXEC get_order 0 ok": 2}
        self.calls(SQL_SERVER, "tds", wanted)
        # tshark loses its place at an encrypted login, so the last byte of each reply stands in.
        answers = {
            at for at, _ in self.tshark(SQL_SERVER, "data", "tcp.len", f"tcp.srcport=={SQL_SERVER} && tcp.len>0")
        }
        expect({span["end_ns"] for span in self.at(SQL_SERVER)} - answers, set(), "end times")
        sizes = {span["resp_bytes"] for span in self.at(SQL_SERVER) if span["method"] == "SELECT orders"}
        expect(sizes, {21_696}, "the bytes of three rows in six packets")
        return f"{len(self.at(SQL_SERVER))} calls"

    def cassandra(self) -> str:
        wanted = {"SELECT orders 0 ok": 8, "PREPARE 0 ok": 4, "INSERT carts 0 ok": 8, "login 0 ok": 8}
        self.calls(CASSANDRA, "cassandra", wanted | {"DELETE missing 8704 rejected": 4})
        sizes = [span["resp_bytes"] for span in self.at(CASSANDRA) if span["method"] == "SELECT orders"]
        expect([size > 180_000 for size in sizes].count(True), 6, "results that are not packed by themselves")
        return f"{len(self.at(CASSANDRA))} calls"

    def thrift(self) -> str:
        outcomes = {"note": "0 None", "quote": "0 ok", "book": "2 error", "cancel": "0 error"}
        for port in THRIFT:
            self.calls(port, "thrift", {f"call Rates:{method} {outcome}": 1 for method, outcome in outcomes.items()})
            for field, end in [("req_bytes", "dstport"), ("resp_bytes", "srcport")]:
                only = f"tcp.{end}=={port} && tcp.len>0"
                sent = max(int(next_seq) for _, next_seq in self.tshark(port, "data", "tcp.nxtseq", only)) - 1
                expect(sum(span.get(field, 0) for span in self.at(port)), sent, field)
        return "the calls' sizes add up to their connections'"

    def mqtt(self) -> str:
        wanted = {"send orders 0 ok": 4, "send orders 0 None": 2, "process orders 0 ok": 4, "process orders 0 None": 2}
        # Only version 5 tells a client that it may not publish there.
        wanted |= {"send admin 0 ok": 1, "send admin 135 rejected": 1, "login 0 ok": 6, "subscribe 0 ok": 3}
        self.calls(MQTT, "mqtt", wanted | {"send jobs 0 ok": 1, "process jobs 0 ok": 1, "send results 0 ok": 1})
        self.messages(MQTT)

        def answers(only: str) -> list[int]:
            return [at for at, kind in self.tshark(MQTT, "mqtt", "mqtt.msgtype", only) if kind in ("2", "4", "7", "9")]

        (job,), (call,) = (
            [it for it in self.at(MQTT) if it["method"] == name] for name in ("process jobs", "send results")
        )
        (acknowledged_ns,) = answers(f"tcp.dstport=={MQTT} && ip.src=={MQTT_WORKER}")
        # A starved worker may pause for so long that its work is taken to be over.
        is_given_up = call["start_ns"] - acknowledged_ns >= WORK_PAUSE_NS_MAX and "observed" not in call
        wanted_end = (acknowledged_ns, None) if is_given_up else (call["end_ns"] + TURN_NS, job["id"])
        expect((job["end_ns"], call.get("observed")), wanted_end, "the end of the work, and its call's parent")
        others = [span for span in self.at(MQTT) if span.get("outcome") and span is not job]
        return self.ends(others, answers(f"tcp.port=={MQTT} && ip.src!={MQTT_WORKER}"))

    def dns(self) -> str:
        wanted = {"rates.shop.internal 0 ok": 4, "{id}.shop.internal 3 rejected": 4, "example.com 5 rejected": 4}
        self.calls(DNS, "dns", wanted)
        return self.ends(self.at(DNS), [at for at, _ in self.tshark(DNS, "dns", "dns.id", "dns.flags.response==1")])

    def fastcgi(self) -> str:
        self.calls(FASTCGI, "fastcgi", {"POST /orders/{id} 200 ok": 2, "POST /api/errors 500 error": 2})
        records = self.tshark(FASTCGI, "fcgi", "fcgi.type", f"tcp.srcport=={FASTCGI}")
        return self.ends(self.at(FASTCGI), [at for at, kind in records if kind == "3"])

    def up_to_starttls(self) -> "Comparison":
        """What follows is read only by probes, so there a file and a live agent may differ."""
        (upgrade,) = (span for span in self.at(SMTP) if span["method"] == "STARTTLS")
        encrypted = [span for span in self.at(SMTP) if span["start_ns"] > upgrade["start_ns"]]
        expect(bool(encrypted), True, "calls after STARTTLS")
        return Comparison(self.pcap, [span for span in self.spans if span not in encrypted])

    def smtp(self) -> str:
        clear = self.up_to_starttls()
        wanted = {f"{verb} 250 ok": 3 for verb in ("EHLO", "MAIL", "RCPT", "DATA")}
        wanted |= {"AUTH 235 ok": 2, "AUTH 535 rejected": 1, "RCPT 452 throttled": 1, "RCPT 550 rejected": 1}
        clear.calls(SMTP, "smtp", wanted | {"RSET 250 ok": 1, "QUIT 221 ok": 2, "STARTTLS 220 ok": 1})
        replies = self.tshark(SMTP, "smtp", "smtp.response.code", 'smtp.response matches "^[0-9]{3} "')
        ends = [at for at, code in replies if code not in ("220", "334", "354")]
        return self.ends(clear.at(SMTP)[:-1], ends)

    def nothing_unproven(self, live: list[Span], kafka: int) -> None:
        """librdkafka may close straight behind a request, and then its FIN cannot be told from a half-close."""
        fins = sorted(self.tshark(kafka, "kafka", "tcp.srcport", f"tcp.dstport=={kafka} && tcp.flags.fin==1"))
        closes = self.tshark(kafka, "kafka", "tcp.dstport", f"tcp.srcport=={kafka} && tcp.flags.fin==1")
        left = {port: at for at, port in fins if not any(to == port and earlier < at for earlier, to in closes)}

        def but_for_a_close(span: Span) -> Span:
            client = span["local" if span["kind"] == "client" else "peer"].rsplit(":", 1)[1]
            is_left = abs(left.get(client, 0) - span["start_ns"]) < HALF_CLOSE_NS and not span.get("resp_bytes")
            excused = {"end", "outcome"} if is_left and span["protocol"] == "kafka" else set()
            return span | {"unproven": list(set(span.get("unproven", [])) - excused)}

        expect_proven([but_for_a_close(span) for span in self.spans + live])

    def same_calls(self, live: "Comparison", kafka: int) -> None:
        readings = self.up_to_starttls(), live.up_to_starttls()
        for port in (MONGODB, MEMCACHED, AMQP, NATS, DNS, FASTCGI, SMTP, kafka, SQL_SERVER, CASSANDRA, MQTT, *THRIFT):
            ours, theirs = (
                Counter((span["seq"], span["method"], span["status"]) for span in reading.at(port))
                for reading in readings
            )
            expect(theirs - ours, ours - theirs, "calls that the other lacks")
        names = {
            span["service"] for span in live.spans if span["local"].endswith((f":{AMQP}", f":{DNS}", f":{FASTCGI}"))
        }
        expect(names, {"rabbitmq", "dnsmasq", "php-fpm"}, "servers")


def main() -> None:
    sandbox.enter()
    folder = sandbox.make_folder(Path(sys.argv[1]) if sys.argv[1:] else None)
    host, pcap, out = Host("backends", folder), folder / "all.pcap", folder / "spans.jsonl"
    kafka = start_servers(host)
    command = ("tcpdump", "-Z", "root", "-B", 65536, "--nano", "-i", "lo", "-w", pcap)
    recorder: Process = host.start("tcpdump", *command).wait_to_say("listening on")
    agent = host.start_agent(REQPATH, "--out", folder / "live.jsonl")
    talk(host, kafka)
    # tcpdump leaves out what came in its last second.
    time.sleep(2)
    log = agent.stop()
    expect("\n0 packets dropped by kernel" in recorder.stop(), True, "a whole recording")
    run(REQPATH, "init", "localhost", "--dir", folder / "cluster", "--data", folder / "data")
    run(REQPATH, "agent", "--pcap", pcap, "--out", out, "--credentials", folder / "cluster/agent.credentials")
    ours = Comparison(pcap, read_spans(out))
    run_all({
        "MongoDB": ours.mongodb,
        "memcached": ours.memcached,
        "AMQP": ours.amqp,
        "Kafka": lambda: ours.kafka(kafka),
        "NATS": ours.nats,
        "DNS": ours.dns,
        "FastCGI": ours.fastcgi,
        "SMTP": ours.smtp,
        "SQL Server": ours.sql_server,
        "Cassandra": ours.cassandra,
        "Thrift": ours.thrift,
        "MQTT": ours.mqtt,
        "live capture": lambda: ours.same_calls(Comparison(pcap, read_spans(folder / "live.jsonl")), kafka),
        "nothing unproven": lambda: ours.nothing_unproven(read_spans(folder / "live.jsonl"), kafka),
        "privacy": lambda: expect("CANARY" in (log + out.read_text()).upper(), False, "a leak"),
    })  # fmt: skip


if __name__ == "__main__":
    main()
