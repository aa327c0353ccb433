"""An agent with probes and a fifth of a core is started under load, and restarted three times.

nginx answers half of its requests by itself, as from a cache, and passes the others to PHP-FPM over a Unix socket. A
request that lacks its PHP part must be incomplete or have a note, or lie in a gap.

With --control the agent runs before the load begins, and throughout.
"""

import glob
import time

from lib.host import agent, ask, cluster, nginx, other_namespace, spans_of, start, traces
from lib.sandbox import CONTROL, FOLDER, group, listening, main, within, write

USERS = """
const http = require("http"), crypto = require("crypto"), agent = new http.Agent({keepAlive: true});
let due = Date.now(), open = 0;
const end = due + 55000, hex = size => crypto.randomBytes(size).toString("hex");
setInterval(() => {
  for (; due < Math.min(end, Date.now()); due -= 10 * Math.log(Math.random()), open++) {
    const headers = {traceparent: `00-${hex(16)}-${hex(8)}-01`}, done = () => open--;
    http.get("http://10.9.1.1:8082/orders", {agent, headers}, r => r.resume().on("end", done)).on("error", done);
  }
  if (due >= end && !open) process.exit();
}, 1);
"""
POOL = f"""[global]
error_log = {FOLDER}/fpm.log
[www]
listen = {FOLDER}/php.sock
listen.mode = 0666
user = nobody
group = nogroup
pm = static
pm.max_children = 16
clear_env = no
"""
SERVER = f"""server {{ listen 8082; location / {{
    if ($http_traceparent ~ "^00-[0-7]") {{ return 200; }}
    include /etc/nginx/fastcgi_params;
    fastcgi_param SCRIPT_FILENAME {FOLDER}/orders.php;
    fastcgi_pass unix:{FOLDER}/php.sock;
}} }}"""


def scene():
    write("orders.php", '<?php usleep(3000); echo "ok";')
    start("php", glob.glob("/usr/sbin/php-fpm*")[0], "-F", "-y", write("fpm.conf", POOL))
    nginx("front", 1, SERVER)
    listening(8082)
    cluster()
    limited = within(group("cpu", "agent", cfs_quota_us=20_000))
    child = CONTROL and agent(prefix=limited)
    users = start("users", *other_namespace(), "node", write("users.js", USERS))
    time.sleep(2)
    child = child or agent(prefix=limited)
    for _ in range(0 if CONTROL else 3):
        time.sleep(10)
        child.terminate()
        child.wait()
        child = agent(prefix=limited)
    users.wait()
    served = [it for it in traces() if spans_of(it, "front", "server")]
    passed_on = [it for it in served if it["spans"][0].get("trace_context", "") >= "8"]
    assert len(passed_on) > 1000, len(passed_on)
    status = ask("status")["agents"][0]

    def is_told(span):
        periods = status["gaps"] + status["losses"]
        return any(it["from_ns"] <= span["end_ns"] and span["start_ns"] <= it["until_ns"] for it in periods)

    bare = [it for it in passed_on if not spans_of(it, "front", "client") and it["spans"][0]["end_ns"]]
    unmarked = [it for it in bare if it["state"] == "complete" and not it.get("notes") and not is_told(it["spans"][0])]
    print(f"{len(bare)} of {len(passed_on)} requests lack their call to PHP; {len(unmarked)} have no mark, note or gap")
    return len(unmarked) > 5


main(scene, has_outside=True)
