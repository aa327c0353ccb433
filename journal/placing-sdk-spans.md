# An SDK's span is placed by evidence, against all stored requests

The first rules took the nearest request with the span's header, or else any with its port, and looked only within the tree that was being read.
Testers then found spans under other requests in three ways (K1101, K1102), and missing in four (K1103). Each sign can mislead by itself.

| Sign | Misleads when |
| --- | --- |
| The header | A proxy passes it on, or a retry repeats it |
| The port | A connection is shared. With 500 requests open, it also recurs by chance in 2 of 100 |
| The caller's address | One load balancer calls every service |
| The names | The SDK's differ from the agent's, or a replica has no agent |
| The times | The process waits, the caller gives up, or the SDK's clock is off |

So `fit` first asks whether anything refutes a pair and whether enough supports it, and then ranks the signs. Times decide only among equals, and by a clear margin.
The choice must hold both ways: a request has one server span, so a stranger loses to the true one even if its own request was never stored.

| Option for rivals in other trees | Verdict |
| --- | --- |
| Weigh only this tree's requests | Two attempts with one header are two trees, and each took both spans |
| Find a header's requests by its hash | Records that are replayed have no hashes, and it does nothing for spans with no header |
| Search for every span | Three searches for each span of an ordinary trace |
| **Search unless the fit is conclusive** | A header with its port or near times needs none. Nor does a port on HTTP/1, whose requests follow each other |

| Option for spans that come long after | Verdict |
| --- | --- |
| A wider window | Any window hides some, and cannot know that it has |
| A filter of trace ids in each parcel's head | By estimate 270 MB on every node at 64 GiB of parcels. Not built |
| **Read all parcels, the nearest first, and say if time runs out** | Costs what a look-up by id already did |

The test draws shared connections, retries, timeouts, slow and wide gateways, nested and shared spans, wrong clocks, strangers and late jobs. In 300 seeds of 120 requests no span was under a wrong request, and each seed placed 99% of those with a header or a lone fit. The generator was written with the rules, so it shows only what their author thought of.

An independent tester (a model) then found four cases that it lacked. A service's name placed the span of a replica with no agent, though host and route differed.
And trees lacked a span whose header the agent had not read, whose SDK had ignored the header, or that ended 0.8 s after the response.
A stated host or route that differs now refutes a span with no port. Parcels index every span that serves a request, and on a connection of HTTP/1 the port, name and start decide.
On a shared connection the last two still have no place, and neither has the first if 0.3.0 stored it.
