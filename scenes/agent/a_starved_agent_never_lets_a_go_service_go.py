"""A Go service starts 4,000 goroutines for each request, 480,000 a second. The agent means to remove its uprobes from
such a process. Here it has a quota of 5% of a core, which is ample for this host's 120 requests a second. After 15 s
the service must cost about what it did with no agent.

With --control the agent has no quota.
"""

from lib.host import agent, backend, cluster, go, host, start
from lib.sandbox import CONTROL, group, listening, main, read, run, within, write

SOURCE = """package main

import (
	"io"
	"net/http"
	"sync"
)

func main() {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}}
	http.ListenAndServe("127.0.0.1:8080", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for round := 0; round < 40; round++ {
			var group sync.WaitGroup
			for item := 0; item < 100; item++ {
				group.Add(1)
				go group.Done()
			}
			group.Wait()
		}
		if reply, err := client.Get("http://127.0.0.1:9000/prices"); err == nil {
			io.Copy(w, reply.Body)
			reply.Body.Close()
		}
	}))
}
"""


def scene():
    backend("1")
    relay = start("relay", go("relay", SOURCE), GOMAXPROCS="2")
    listening(8080)
    cluster()

    def cost_ms(seconds):
        ticks = lambda: sum(map(int, read(f"/proc/{relay.pid}/stat").split()[13:15]))
        before, report = ticks(), run(f"h2load --h1 -c 4 --rps 30 -D {seconds} http://127.0.0.1:8080/orders")
        done = int(report.split(" done, ")[1].split()[0])
        assert done > 30 * seconds, report
        return 10 * (ticks() - before) / done

    alone = cost_ms(15)
    folder = group("cpu", "agent")
    child = agent(prefix=within(folder))
    write(folder + "/cpu.cfs_quota_us", "-1" if CONTROL else "5000")
    cost_ms(15)
    watched = cost_ms(30)
    print(host(), "| its log says that it has let go:", "would slow it" in read("agent.log"))
    assert child.poll() is None
    child.kill()
    child.wait()
    again = cost_ms(15)
    assert 0.6 < again / alone < 1.6, f"the machine is unsteady: {alone}, {again}"
    print(
        f"a request takes {alone:.1f} and {again:.1f} ms of CPU with no agent, and {watched:.1f} ms from 15 to 45 s "
        "after the agent has met it"
    )
    return watched > 1.5 * max(alone, again)


main(scene)
