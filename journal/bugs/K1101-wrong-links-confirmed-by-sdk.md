# K1101: wrong links were "confirmed by its SDK", and right ones denied

**Found by** two independent testers (models).

**How it showed.** On a shared gRPC connection, half of the wrong links were confirmed, and a fifth of the requests showed another trace's spans. With a framework's server span inside a library's, every right link was denied.

**Cause.** A span whose header no request of the tree had fell back on its port, and went under a request whose header named another span. Every server span was placed by itself, and one with no place counted as another request's.

**Fix.** By [the rules of placing](../placing-sdk-spans.md), a header that names another span refutes a place, and a nested server span goes with the outer one. A link is confirmed only by a place that is sure. It is denied only if the call's origin is surely elsewhere, or cannot be this request.

**Cost.** On a shared connection with no headers, links get no verdict. A span whose SDK does not read its request's header has a place only in HTTP/1.

**Tests.** `on_a_shared_connection_only_right_links_are_confirmed`.
