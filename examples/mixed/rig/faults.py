"""Twelve ordinary faults, and what the overview must say of each."""

import re
from collections.abc import Callable
from dataclasses import dataclass, field
from signal import SIGKILL, SIGSTOP

from harness.servers import psql
from harness.verdict import RIGHT, UNSURE, WRONG, Overview

from .stack import Stack


@dataclass
class Fault:
    strike: Callable[[Stack], object]
    # A pattern for the start of the culprit's name. Nobody is to blame if it is empty.
    culprit: str
    # The right culprit with one of these faults, or without these labels, does not lead to the cause.
    not_faults: tuple[str, ...] = ()
    confined_to: dict[str, str] = field(default_factory=dict)


def lose_packets(stack: Stack, host: str, which: str, percent: int) -> None:
    rule = f"type filter hook input priority 0; {which} numgen random mod 100 < {percent} drop;"
    stack.hosts[host].run("nft", f"table ip loss {{ chain in {{ {rule} }}; }}")


def end(stack: Stack, name: str) -> None:
    stack.signal(name, SIGKILL)
    stack.running[name].child.wait()


def expire_certificate(stack: Stack) -> None:
    stack.certify("rates", "rates.shop.internal", days=-1)
    end(stack, "rates")
    stack.start_rates()


def delete_record(stack: Stack) -> None:
    end(stack, "dns")
    stack.start_dns("other")


def release_badly(stack: Stack) -> None:
    stack.running["app-3"].stop()
    stack.orders("app-3", version=2)


def freeze(stack: Stack, *names: str) -> None:
    for name in names:
        stack.signal(name, SIGSTOP)


REJECT_WRITES = 'shop.command("collMod", "shipments", validator={"carrier": {"$exists": True}})'
FAULTS = {
    "mongo-rejects-writes": Fault(lambda stack: stack.mongo(REJECT_WRITES), "mongo"),
    "mongo-loses-index": Fault(lambda stack: stack.mongo("shop.shipments.drop_indexes()"), "mongo"),
    "rabbitmq-stops": Fault(lambda stack: end(stack, "rabbitmq"), "rabbitmq"),
    "expired-certificate": Fault(expire_certificate, "rates", not_faults=("refuses",)),
    "dns-loses-queries": Fault(lambda stack: lose_packets(stack, "dns", "udp dport 53", 15), "dnsmasq"),
    "dns-record-deleted": Fault(delete_record, "dnsmasq"),
    "host-loses-packets": Fault(
        lambda stack: lose_packets(stack, "app-2", "", 10), "orders", confined_to={"host": "app-2"}
    ),
    "bad-release": Fault(release_badly, "orders", confined_to={"version": "2", "host": "app-3"}),
    "postgres-loses-index": Fault(
        lambda stack: psql(stack.hosts["postgres"], "--command", "DROP INDEX by_reference"), "postgres"
    ),
    "php-fatal-error": Fault(lambda stack: (stack.folder / "broken-php").touch(), "php"),
    "consumers-freeze": Fault(lambda stack: freeze(stack, "labels", "mailer"), "labels|mailer"),
    "kafka-freezes": Fault(lambda stack: freeze(stack, "kafka"), "kafka"),
    "healthy": Fault(lambda _: None, ""),
}
# Only the mailer updates orders, and it then manages half of its messages.
SLOW_UPDATES = """
CREATE FUNCTION pause() RETURNS trigger AS 'BEGIN PERFORM pg_sleep(0.25); RETURN NULL; END' LANGUAGE plpgsql;
CREATE TRIGGER pause AFTER UPDATE ON orders EXECUTE FUNCTION pause();
"""
# These are staged only by name.
FURTHER_FAULTS = {
    "consumer-falls-behind": Fault(lambda stack: psql(stack.hosts["postgres"], "--command", SLOW_UPDATES), "postgres"),
}


def judge(fault: Fault, overview: Overview) -> str:
    """A culprit that is not at fault is wrong even with a hedge, and so is an all-clear."""
    finding = overview["finding"]
    accused = (finding.get("place") or {}).get("service") or finding.get("address")
    if not accused:
        return UNSURE if finding["mood"] != "calm" else WRONG if fault.culprit else RIGHT
    if not fault.culprit or not re.match(fault.culprit, accused):
        return WRONG
    # Any one of the labels that single the place out will do.
    is_placed = not fault.confined_to or fault.confined_to.items() & (finding.get("confined_to") or {}).items()
    return RIGHT if is_placed and finding.get("fault") not in fault.not_faults else UNSURE
