"""With no probes, 20 gateways each get a request every 20 to 39 ms, and call a ledger of their own. After 20 s every
third call takes 1.2 s. The gateway then answers 504 after 0.4 s, and leaves the call open. Each gateway must have over
half of such calls tied to a request by `caused_by`.

With --control the requests come at random times, at the same rate.
"""

import collections

from lib.host import agent, cluster, spans_of, start, traces
from lib.sandbox import CONTROL, listening, main, write

COUNT = 20
GATEWAY = """const http = require("http"), agent = new http.Agent({keepAlive: true}), number = +process.argv[2];
http.createServer({keepAliveTimeout: 0}, async (q, r) => {
  const answer = new Promise(done => http.get({host: "127.0.0.1", port: 9000 + number, path: "/entries", agent}, it => done(it.resume().statusCode)));
  r.writeHead(await Promise.race([answer, new Promise(done => setTimeout(done, 400, 504))])).end("done");
}).listen(8100 + number, "127.0.0.1");"""
LEDGERS = f"""for (let number = 0; number < {COUNT}; number++) {{
  let calls = 0;
  require("http").createServer({{keepAliveTimeout: 0}}, (q, r) => setTimeout(() => r.end("ok"), ++calls % 3 || calls < 20000 / (20 + number) + 7 * number ? 6 : 1203)).listen(9000 + number, "127.0.0.1");
}}"""
PACED = f"""const http = require("http"), agent = new http.Agent({{keepAlive: true}}), number = +process.argv[2];
const send = () => {{ http.get({{host: "127.0.0.1", port: 8100 + number, path: "/checkout", agent}}, r => r.resume()); setTimeout(send, (20 + number) * {"-Math.log(Math.random())" if CONTROL else 1}); }};
send();
setTimeout(process.exit, 50000);"""


def scene():
    start("ledger", "node", write("ledgers.js", LEDGERS))
    write("gateway.js", GATEWAY)
    write("paced.js", PACED)
    for number in range(COUNT):
        start(f"gateway{number}", "node", "gateway.js", number)
    listening(*range(8100, 8100 + COUNT), 9000 + COUNT - 1)
    cluster()
    agent("--no-probes")
    for load in [start("users", "node", "paced.js", number) for number in range(COUNT)]:
        load.wait()
    found, bad = traces(), 0
    for number in range(COUNT):
        late = [
            it
            for it in found
            for span in spans_of(it, f"gateway{number}", "client")
            if span["end_ns"] and span["end_ns"] - span["start_ns"] > 1e9
        ]
        tied = sum(bool(it.get("caused_by")) for it in late)
        assert len(late) > 60, len(late)
        if tied < len(late) / 2:
            bad += 1
            print(
                f"gateway{number}: {tied} of {len(late)} are tied; the rest:",
                dict(
                    collections.Counter((it["state"], *it.get("reasons", [])) for it in late if not it.get("caused_by"))
                ),
            )
    print(f"{bad} of {COUNT} gateways have lost most of the calls that outlive their requests")
    return bad > 0


main(scene)
