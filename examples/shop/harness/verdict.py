"""Judges the overview's headline as right, unsure or wrong."""

import json
import urllib.parse
import urllib.request
from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import Any

from .incidents import NOBODY
from .records import SERVICE_OF, Span, service_of
from .stack import HOST_OF, hosts_of

Overview = dict[str, Any]
# For each name or address that a headline may use, the shop's services that go by it.
Names = dict[str, list[str]]
RIGHT, UNSURE, WRONG = "right", "unsure", "wrong"
# An agent may give a few spans to another process of the host, which does not rename their service.
STRAY_SHARE = 0.05


@dataclass
class Verdict:
    grade: str
    is_hedged: bool
    headline: str


def ask(url: str, **period: int) -> Overview:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"{url}/api/v1/overview?{urllib.parse.urlencode(period)}", timeout=30) as answer:
        return dict(json.load(answer))


def names_in(spans: list[Span], hosts: dict[str, str]) -> Names:
    named: dict[str, Counter[str]] = defaultdict(Counter)
    for span in spans:
        named[service_of(span)][span["service"]] += 1
    names: Names = defaultdict(list)
    for service, counts in named.items():
        for name, count in counts.items():
            if count >= STRAY_SHARE * counts.total():
                names[name].append(service)
    for address, host in (hosts | {"127.0.0.1": "search"}).items():
        names[address] = [SERVICE_OF[program] for program, its_host in HOST_OF.items() if its_host == host]
    return dict(names)


def judge(overview: Overview, culprit: str, names: Names) -> Verdict:
    finding = overview["finding"]
    accused = (finding.get("place") or {}).get("service") or finding.get("address")
    is_sure = finding.get("sure", True)
    headline = f"{accused or ''} {finding['headline']}".strip()
    if not accused:
        if not (is_sure and finding["mood"] == "calm"):
            return Verdict(UNSURE, False, headline)
        has_looked = overview["totals"]["requests"]["calls"] > 0
        return Verdict(RIGHT if culprit == NOBODY and has_looked else WRONG, False, headline)
    meant = set(names.get(accused) or names.get(accused.rpartition(":")[0], []))
    if culprit in meant:
        # An app and its sidecar may go by one name. Two services on different hosts may not.
        is_alone = all(set(hosts_of(service)) <= set(hosts_of(culprit)) for service in meant)
        return Verdict(RIGHT if is_alone else UNSURE, not is_sure, headline)
    return Verdict(WRONG if is_sure or culprit == NOBODY else UNSURE, not is_sure, headline)
