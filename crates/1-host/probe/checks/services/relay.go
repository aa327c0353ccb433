// Each call has a new random mark. Only the log says whose it is.
package main

import (
	"context"
	"database/sql"
	"fmt"
	"io"
	"math/rand"
	"net/http"
	"sync"
	"time"

	"github.com/golang/protobuf/ptypes/wrappers"
	_ "github.com/lib/pq"
	"google.golang.org/grpc"
)

var (
	client      = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 20000}}
	narrow      = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 50, MaxConnsPerHost: 50}}
	database, _ = sql.Open("postgres", "host=callee user=shop dbname=postgres sslmode=disable")
	channel, _  = grpc.Dial("callee:50051", grpc.WithInsecure())
)

type request string

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func (r request) mark() string {
	for end := time.Now().Add(time.Duration(rand.Intn(2e5))); time.Now().Before(end); {
	}
	mark := fmt.Sprintf("mk%016x", rand.Uint64())
	fmt.Println("call", r, mark)
	return mark
}

func (r request) get(through *http.Client, paths ...string) {
	for _, path := range paths {
		call, _ := http.NewRequest("GET", "http://198.18.0.3:9000/"+path, nil)
		call.Header.Set("X-Mark", r.mark())
		reply, err := through.Do(call)
		must(err)
		io.Copy(io.Discard, reply.Body)
		reply.Body.Close()
	}
}

func together(count int, work func()) {
	var group sync.WaitGroup
	group.Add(count)
	for ; count > 0; count-- {
		go func() { work(); group.Done() }()
	}
	group.Wait()
}

func (r request) serve(shape string) {
	nap := func() { time.Sleep(time.Duration(5e7 + rand.Intn(1e8))) }
	switch shape {
	case "/one":
		r.get(client, "orders")
	case "/chain":
		r.get(client, "users", "orders", "prices")
	case "/pool":
		r.get(narrow, "users", "orders", "prices")
	case "/loop":
		for count := rand.Intn(40); count >= 0; count-- {
			r.get(client, "items")
		}
	case "/fan":
		together(4, func() { together(5, func() { r.get(client, "items") }) })
	case "/wait":
		r.get(client, "users")
		nap()
		r.get(client, "orders")
	case "/waits":
		r.serve("/wait")
		nap()
		r.get(client, "prices")
	case "/database":
		for count := 0; count < 2; count++ {
			must(database.QueryRow("SELECT '" + r.mark() + "'").Scan(new(string)))
			r.get(client, "orders")
		}
	case "/channel":
		for count := 0; count < 2; count++ {
			message := &wrappers.StringValue{Value: r.mark()}
			must(channel.Invoke(context.Background(), "/shop.Prices/Get", message, message))
		}
	}
}

func main() {
	must(http.ListenAndServe(":8000", http.HandlerFunc(func(response http.ResponseWriter, r *http.Request) {
		request(r.Header.Get("X-Mark")).serve(r.URL.Path)
		response.Write([]byte("ok"))
	})))
}

func init() {
	rand.Seed(time.Now().UnixNano())
	database.SetMaxOpenConns(20)
	database.SetMaxIdleConns(20)
}
