"""A node that was removed "for good" joins again with its old key and an empty folder. It also shows the certificate's
dates, and that reads go on while the access log cannot be written.

With --control the credentials are changed after the removal.
"""

import os
import shutil
import time
import tomllib

from lib.sandbox import CONTROL, main, read, run, say, write
from lib.secured import ask, cluster, kill_node, must, soon, start_node, status, sure_status, token


def scene():
    os.makedirs("logs")
    cluster(4, 'access_log = "../logs/{n}.jsonl"')
    shutil.rmtree("logs")
    say("a read that cannot be logged gets", ask("/api/v1/status", token("c/reader.credentials"))[0])
    write("node.pem", tomllib.loads(read("c/node-4.credentials"))["certificate"])
    say(run("openssl x509 -in node.pem -noout -dates").replace("\n", " "))
    os.makedirs("logs")
    [number] = [it["id"] for it in sure_status()["nodes"] if it["url"].endswith("26004")]
    kill_node(4)
    say("remove:", must("cluster", "remove", number, "--force").strip())
    shutil.rmtree("c/node-4")
    key = read("c/node-4.credentials")
    for _ in range(3 * CONTROL):
        must("rotate-credentials", "--dir", "c")
        time.sleep(4)
    write("c/node-4.credentials", key)
    start_node(4)
    is_back = soon(
        lambda: any(
            it["url"].endswith("26004") and it["state"] == "working"
            for it in (status([1, 2, 3]) or {"nodes": []})["nodes"]
        ),
        30,
    )
    print(f"the removed node's key {'is at work in the cluster again' if is_back else 'is refused'}")
    return is_back


main(scene)
