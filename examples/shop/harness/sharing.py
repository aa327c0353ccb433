"""Measures how often the handlers pass an id on, since that is evidence which a tracer can use."""

import re
from collections import Counter, defaultdict

from .records import Span
from .truth import MARK, Evidence, Row

# All of the shop's ids are long numbers. Marks count too, so one that leaked would show.
VALUE = re.compile(MARK.pattern + rb"|[0-9]{5,}")
# A value in more of a service's calls than this is a constant.
CONSTANT_SHARE = 0.05


def shared_values(evidence: Evidence, spans: list[Span], truth: list[Row]) -> dict[str, tuple[float, float]]:
    """For each service, the share of calls with a value of their request, and with one of it or of an earlier reply."""
    by_id = {span["id"]: span for span in spans}
    calls: dict[str, dict[str, list[Span]]] = defaultdict(lambda: defaultdict(list))
    for row in truth:
        if row["parent"] and "tags" in row:
            calls[row["tags"][0]][row["parent"]].append(by_id[row["id"]])
    shares = {}
    for service, by_request in calls.items():
        every_call = [call for siblings in by_request.values() for call in siblings]
        values = {call["id"]: set(VALUE.findall(evidence.request(call))) for call in every_call}
        counts = Counter(value for held in values.values() for value in held)
        constants = {value for value, count in counts.items() if count > CONSTANT_SHARE * len(values)}
        in_request = in_either = 0
        for request, siblings in by_request.items():
            asked = set(VALUE.findall(evidence.request(by_id[request])))
            replies = [(call["end_ns"] or 2**63, set(VALUE.findall(evidence.replies(call)))) for call in siblings]
            for call in siblings:
                own = values[call["id"]] - constants
                in_request += bool(own & asked)
                in_either += bool(own & asked) or any(own & reply for end, reply in replies if end <= call["start_ns"])
        shares[service] = in_request / len(values), in_either / len(values)
    return shares
