// What the scoreboard adds to a Go service: the log of who called whom, and faults on demand.

package main

import (
	secure "crypto/rand"
	"encoding/json"
	"fmt"
	"log"
	"math"
	"math/rand"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

type fault struct {
	Share   float64
	Route   string
	After   bool
	Status  int
	DelayMs float64 `json:"delay_ms"`
	BurnMs  float64 `json:"burn_ms"`
}

var orders atomic.Pointer[fault]

func init() {
	rand.Seed(time.Now().UnixNano())
	orders.Store(&fault{})
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func timeout() time.Duration {
	duration, err := time.ParseDuration(os.Getenv("TIMEOUT_S") + "s")
	check(err)
	return duration
}

func followOrders() {
	for range time.Tick(200 * time.Millisecond) {
		text, err := os.ReadFile(os.Getenv("ORDERS"))
		check(err)
		var next fault
		check(json.Unmarshal(text, &next))
		orders.Store(&next)
	}
}

func newMark(parent *http.Request) string {
	var bits [16]byte
	_, err := secure.Read(bits[:])
	check(err)
	mark := fmt.Sprintf("mk%x", bits)
	fmt.Println("call", parent.Header.Get("X-Mark"), mark)
	return mark
}

func pause(medianMs float64) {
	time.Sleep(time.Duration(medianMs * 1e6 * math.Exp(0.5*rand.NormFloat64())))
}

// strike gives the status to fail with, or 0.
func strike(route string, after bool) int {
	fault := orders.Load()
	if rand.Float64() >= fault.Share || fault.After != after || !strings.Contains(route, fault.Route) {
		return 0
	}
	for began := time.Now(); time.Since(began).Seconds()*1000 < fault.BurnMs; {
	}
	if fault.Status == 0 {
		pause(fault.DelayMs)
	}
	return fault.Status
}

func staged(request *http.Request, handle handler) int {
	if request.TLS != nil {
		fmt.Println("seen", request.Proto, request.RemoteAddr, time.Now().UnixNano(), request.Header.Get("X-Mark"))
	}
	if status := strike(request.URL.Path, false); status != 0 {
		return status
	}
	handled := handle(request)
	if status := strike(request.URL.Path, true); status != 0 {
		return status
	}
	return handled
}
