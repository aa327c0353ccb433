"""Traffic for a cluster of `sites`: from scripted agents, from `reqpath replay` and from SDKs."""

import itertools
import random
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from urllib.parse import urlencode

import orjson

from lib import agents as w
from lib.loads import Key
from lib.sandbox import MS, S, Unjudged, until

ahead = SimpleNamespace(ns=0)  # of the agents' time, as after a long outage
now = lambda: time.time_ns() + ahead.ns
w.time = SimpleNamespace(time_ns=now, time=time.time, sleep=time.sleep)


def agent(rig, host, *addresses):
    return w.Agent(rig, host, addresses).start()


def feed(agents, make, seconds, rate, after_s=0.5):
    """Hands `make(start)`'s spans to the agents that have their addresses. Returns each request's spans."""
    begins = now() + int(after_s * S)
    requests = [make(begins + int((i + random.random() / 2) * S / rate)) for i in range(int(seconds * rate))]
    for it in agents:
        it.add(span for spans in requests for span in spans if span.host == it.host and span.local[0] in it.addresses)
    return requests


def chain(start, *parties, length_ms=20):
    """A user's request to the first party, which calls the next, and so on. Each is (host, service, address)."""
    spans, caller, parent, step = [], w.user(), None, length_ms * MS // (2 * len(parties) + 1)
    for depth, callee in enumerate(parties):
        spans += w.call(
            caller, callee, f"GET /{callee[1]}", start + depth * step, start + length_ms * MS - depth * step, parent
        )
        caller, parent = callee, spans[-1]
    return spans


def homes(traces):
    return {span["id"]: trace for trace in traces for span in trace["spans"]}


def parted(requests, home):
    """(the call's trace, the callee's) wherever both sides of a call are stored, and apart."""
    sides = (
        (home.get(span.parent.key), home.get(span.key))
        for spans in requests
        for span in spans
        if not span.client and span.parent
    )
    return [(call, callee) for call, callee in sides if call and callee and call is not callee]


def marks(traces):
    return dict(
        Counter(
            it for trace in traces for it in [*trace.get("reasons", ["complete"]), *trace.get("notes", [])]
        ).most_common(8)
    )


def finish(rig, agents):
    for it in agents:
        if it.running:
            it.stop()
    until("all is shipped", 60, lambda: all(it.has_shipped_all() for it in agents))
    rig.settle()
    time.sleep(1)
    return homes(rig.export())


def replay(rig, spans, facts=None, nodes=None):
    """Ships these spans with `reqpath replay`. `facts` has further fields, by span id."""
    if facts is None:
        facts = {}
    both, check, path = lambda end: f"{end[0]}:{end[1]}", Key(rig.folder).check, rig.folder / f"{spans[0].key}.jsonl"
    with open(path, "wb") as file:
        for s in sorted(spans, key=lambda it: it.end):
            record = {
                "id": s.key,
                "host": s.host,
                "service": s.service,
                "instance": s.instance,
                "kind": "client" if s.client else "server",
                "method": s.method,
                "start_ns": s.start,
                "end_ns": s.end,
                "local": both(s.local),
                "peer": both(s.peer),
                "seq": s.seq,
                "status": s.status,
                "error": s.error,
                "key_check": check,
            }
            file.write(orjson.dumps(record | facts.get(s.key, {})) + b"\n")
    return rig.replay(path, nodes)


def replayed(rig, spans, facts=None, limit_s=120):
    if facts is None:
        facts = {}
    load = replay(rig, spans, facts)
    until("all is shipped", limit_s, lambda: load.poll() is not None)
    rig.settle()
    return until("all is exported", 10, lambda: len(home := homes(rig.export())) == len(spans) and home)


def timed_out(start, front, back):
    """The callee goes on after its caller has given up, and so is a trace of its own."""
    request, call, callee = spans = chain(start, front, back, length_ms=50)
    request.status, request.error, call.status, call.error, callee.end = 504, True, 0, True, start + 90 * MS
    return spans


def post_sdk_spans(rig, n, spans):
    """Each is (trace id, span id, parent's id, kind, start, end)."""
    rows = [
        {
            "traceId": a,
            "spanId": b,
            "parentSpanId": c,
            "name": "from an SDK",
            "kind": d,
            "startTimeUnixNano": str(e),
            "endTimeUnixNano": str(f),
        }
        for a, b, c, d, e, f in spans
    ]
    body = orjson.dumps(
        {
            "resourceSpans": [
                {
                    "resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "app"}}]},
                    "scopeSpans": [{"spans": rows}],
                }
            ]
        }
    )
    return rig.get(n, "/v1/traces", 10, body, {"Content-Type": "application/json"})[0]


def send_sdk_spans(rig, n, spans):
    until("the SDK's spans are acknowledged", 30, lambda: post_sdk_spans(rig, n, spans) == 200)


def tempo_ids(answer):
    batches = answer.get("batches") or answer.get("trace", {}).get("resourceSpans", [])
    return {span["spanId"] for batch in batches for scope in batch["scopeSpans"] for span in scope["spans"]}


def at_once(job, items):
    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(job, items))


def put_traces_out_of_reach(rig, ids):
    """Kills three nodes of six, among them only two voters, so that the rest go on without some of these traces.
    Returns the rest.
    """
    rows, files = rig.rows(), {n: {it.name for it in (rig.disk(n) / "data/blobs").iterdir()} for n in rig.all}
    triples = [it for it in itertools.combinations(rig.all, 3) if sum(rows[n]["voter"] for n in it) == 2]
    for victims in sorted(triples, key=lambda it: -len(set.intersection(*(files[n] for n in it))))[:5]:
        rig.kill(*victims)
        until("the rest go on", 40, lambda: time.sleep(4) or rig.json("status?partial=true"))
        if 503 in at_once(lambda key: rig.get(min(rig.nodes), f"/api/v1/traces/{key}")[0], ids):
            return list(rig.nodes)
        rig.start(*victims)
        until("all nodes work", 60, rig.is_whole)
    return None


def healthy_and_failing(rig, seconds, fails_after_s, agents=None):
    """`web` serves well throughout, and `shop` until then."""
    web, shop, fails_ns = ("web", "web", "10.1.0.1"), ("shop", "shop", "10.1.0.2"), now() + fails_after_s * S
    agents = agents or [agent(rig, "web", web[2]), agent(rig, "shop", shop[2]), agent(rig, "idle", "10.1.0.3")]

    def make(start):
        spans = chain(start, web) + chain(start, shop)
        if start > fails_ns:
            spans[-1].status, spans[-1].error = 500, True
        return spans

    feed(agents, make, seconds, 20)
    return agents


def is_silence_hidden(rig):
    """Asks about the next 30 s, once those are 15 s old. The agent of `shop` is cut off throughout."""
    since = rig.json("status?partial=true")["now_ns"]
    time.sleep(45)
    period, failures = (
        f"since={since}&until={since + 30 * S}",
        urlencode({"q": "{ status = error } | count_over_time()"}),
    )
    answers = {
        "search": rig.json(f"traces?{period}&failed=true"),
        "overview": rig.json(f"overview?{period}"),
        "metric": rig.json(f"query?{period}&{failures}"),
    }
    if (
        not all(answers.values())
        or answers["overview"]["totals"]["requests"]["calls"] < 300
        or answers["search"]["traces"]
    ):
        raise Unjudged("the period does not hold just the requests of `web`")
    silent = float(re.search(r'reqpath_agents\{state="silent"\} (\S+)', rig.get(1, "/metrics")[2].decode())[1])
    unmarked, mood = (
        [name for name, it in answers.items() if not it["coverage"]["partial_because"]],
        answers["overview"]["finding"]["mood"],
    )
    print(f"the overview: {answers['overview']['finding']['headline']!r}, {answers['overview']['coverage']}")
    print(
        f"{len(unmarked)} of 3 answers lack 600 failed requests with no warning; the mood is {mood}; /metrics has "
        f"{silent:.0f} silent agents"
    )
    return unmarked or mood == "calm" or not silent
