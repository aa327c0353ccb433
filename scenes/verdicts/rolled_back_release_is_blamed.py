"""A canary of version 2.0 runs well on one of two instances, and is taken back. A minute later both instances, on 1.0,
begin to fail. The page says that it "began soon after shop version 2.0 was released", and not that 2.0 had gone.

With --control the instance is only restarted, in version 1.0.
"""

import sys

from lib.host import ask, reqpath, start
from lib.sandbox import CONTROL, listening, main, write
from lib.services import SERVER, cluster_and_agent, in_background

SHOP = 'def answer(request):\n    time.sleep(0.005)\n    return 500 if os.path.exists("broken") else 200'


def shop(port, version):
    write(
        "shop.py",
        f"{SERVER}\n{SHOP}\nimport sys\nhttp.server.ThreadingHTTPServer(('127.0.0.1', int(sys.argv[1])), "
        "Handler).serve_forever()\n",
    )
    child = start("shop", sys.executable, "shop.py", str(port), OTEL_RESOURCE_ATTRIBUTES="service.version=" + version)
    listening(port)
    return child


def scene():
    cluster_and_agent()
    shop(8080, "1.0")
    for version, seconds in [("1.0", 30), ("1.0" if CONTROL else "2.0", 25), ("1.0", 60)]:
        second = shop(8081, version)
        for thread in [in_background(f"http://127.0.0.1:{port}/orders", seconds, 10) for port in (8080, 8081)]:
            thread.join()
        if seconds < 60:
            second.terminate()
            second.wait()
    write("broken")
    for thread in [in_background(f"http://127.0.0.1:{port}/orders", 20, 10) for port in (8080, 8081)]:
        thread.join()
    print(reqpath("labels", "--service", "shop", "--by", "version", "--since", "65s"), end="")
    incident = ask("incidents")["incidents"][0]
    print(f"{incident['headline']}. {incident['detail']}")
    is_wrong = "2.0 was released" in incident["detail"] and not any(
        word in incident["detail"] for word in ("back", "no longer", "gone")
    )
    print(f"{int(is_wrong)} incident points at a version that had been gone for a minute")
    return is_wrong


main(scene)
