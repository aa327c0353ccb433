"""`cluster link-logs` must refuse an address with `{servcie}`, which no link can fill in.

With --control the address is no URL.
"""

from lib.sandbox import CONTROL, main
from lib.secured import cli, cluster, must


def scene():
    cluster()
    must("cluster", "link-logs", "https://logs.invalid/?q={service}+{trace_id}")
    address = "logs" if CONTROL else "https://logs.invalid/?q={servcie}+{trace_id}"
    code, said = cli("cluster", "link-logs", address)
    print(f"it exits with {code}: {said.strip()}")
    return code == 0


main(scene)
