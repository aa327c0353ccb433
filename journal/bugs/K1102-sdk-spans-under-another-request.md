# K1102: SDKs' spans and exceptions showed under another request

**Found by** an independent tester (a model).

**How it showed.** A good retry had the failed attempt's exception. Two in a hundred of an uncaptured service's trace ids opened another service's request.
A second tester cut off one replica's agent, and the ids of its failed requests opened the other's good ones.

**Cause.** Of the requests with a header the nearest was taken, even if it fitted in nothing, and only one tree's requests were weighed. A port alone was enough, with 500 ms of slack.

**Fix.** By [the rules of placing](../placing-sdk-spans.md), a span and a request must each fit the other clearly best, also against other trees. A port needs a second sign.

**Cost.** A span whose place is not conclusive costs three searches when its tree is read.

**Tests.** `every_drawn_span_is_under_its_true_request_or_under_none`. `a_header_decides_whatever_the_times` had a header win against both port and times, which is this bug. It now has the right port, and asserts that a wrong one gets no place.
