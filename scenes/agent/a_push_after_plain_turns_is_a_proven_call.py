"""In a protocol with no reader, a client makes 40 calls of 5 ms. It acknowledges the last with a short message, and 0.7
s later its server pushes news. It does so on six connections in turn. A span of those two must be unproven.

With --control each connection has two calls.
"""

import sys
import time

from lib.host import OWN_PROTOCOL, QUOTE, agent, cluster, spans_of, start, traces
from lib.sandbox import CONTROL, listening, main, write


def scene():
    start("quotes", sys.executable, write("quotes.py", OWN_PROTOCOL), 7100)
    listening(7100)
    cluster()
    agent()
    time.sleep(2)
    last = 1 if CONTROL else 39
    assert (
        start(
            "trader",
            sys.executable,
            write(
                "trader.py",
                f"""import random, socket, time
for _ in range(6):
    with socket.create_connection(("127.0.0.1", 7100)) as connection:
        for number, message in enumerate([{QUOTE} for _ in range({last + 1})] + [b"thanks|" + b"3" * 20 + b"\\0"]):
            connection.sendall(message)
            connection.recv(9999)
            time.sleep(0.002 if number == {last} else random.uniform(0.02, 0.1))
""",
            ),
        ).wait()
        == 0
    )
    spans = [span for trace in traces() for span in spans_of(trace, "trader", "client")]
    assert spans
    false = [
        it for it in spans if it.get("exchange") != "unread" and it["end_ns"] and it["end_ns"] - it["start_ns"] > 0.6e9
    ]
    proven = [it for it in false if not it.get("unproven")]
    print(f"{len(false)} calls of 0.7 s that nobody made; {len(proven)} of those have nothing unproven")
    return len(proven) > 0


main(scene)
