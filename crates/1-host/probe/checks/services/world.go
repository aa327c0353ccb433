// The users of a relay, and its callee.
//
//	world callee MEDIAN_MS
//	world users COUNT SECONDS SHAPE...
package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

func number(index int) float64 {
	value, _ := strconv.ParseFloat(os.Args[index], 64)
	return value
}

func answer(line net.Conn, medianMs float64) {
	defer line.Close()
	for lines := bufio.NewScanner(line); lines.Scan(); {
		if len(lines.Bytes()) == 0 {
			time.Sleep(time.Duration(medianMs * 1e6 * math.Exp(0.4*rand.NormFloat64())))
			line.Write([]byte("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"))
		}
	}
}

// One request after another, until the end or a failure.
func use(shapes []string, run context.Context, served *atomic.Int64) error {
	time.Sleep(time.Duration(rand.Intn(1e9)))
	line, err := net.Dial("tcp", "198.18.0.2:8000")
	if err != nil {
		return err
	}
	defer line.Close()
	for reader := bufio.NewReader(line); run.Err() == nil; served.Add(1) {
		line.SetDeadline(time.Now().Add(2 * time.Minute))
		shape := shapes[rand.Intn(len(shapes))]
		fmt.Fprintf(line, "GET /%s HTTP/1.1\r\nHost: relay\r\nX-Mark: mk%016x\r\n\r\n", shape, rand.Uint64())
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return err
		}
		io.Copy(io.Discard, response.Body)
		if response.StatusCode != 200 {
			return fmt.Errorf("%s: %s", shape, response.Status)
		}
		time.Sleep(time.Duration(rand.ExpFloat64() * 2e6))
	}
	return nil
}

func main() {
	rand.Seed(time.Now().UnixNano())
	if os.Args[1] == "callee" {
		listener, _ := net.Listen("tcp4", ":9000")
		for {
			if line, err := listener.Accept(); err == nil {
				go answer(line, number(2))
			}
		}
	}
	var served, failed atomic.Int64
	var users sync.WaitGroup
	run, stop := context.WithTimeout(context.Background(), time.Duration(number(3)*1e9))
	defer stop()
	run, _ = signal.NotifyContext(run, syscall.SIGTERM)
	for user := 0.0; user < number(2); user++ {
		users.Add(1)
		go func() {
			defer users.Done()
			if err := use(os.Args[4:], run, &served); err != nil && failed.Add(1) == 1 {
				fmt.Println(err)
			}
		}()
	}
	users.Wait()
	fmt.Println(served.Load(), "served,", failed.Load(), "failed")
}
