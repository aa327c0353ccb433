// `launcher URL MILLISECONDS [COMMAND...]` fetches over HTTPS for that long, and then execs the command or exits.
package main

import (
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"syscall"
	"time"
)

func main() {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	period, _ := time.ParseDuration(os.Args[2] + "ms")
	for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		answer, failure := client.Get(os.Args[1])
		if failure != nil {
			panic(failure)
		}
		io.Copy(io.Discard, answer.Body)
	}
	if len(os.Args) > 3 {
		panic(syscall.Exec(os.Args[3], os.Args[3:], os.Environ()))
	}
}
