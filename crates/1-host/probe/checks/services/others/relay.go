// `gin` with deadlines and errgroup, or `fasthttp` with its pool of goroutines.
package main

import (
	"context"
	"fmt"
	"io"
	"math/rand"
	"net/http"
	"os"
	"time"

	"github.com/gin-gonic/gin"
	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"
)

var (
	isGin = os.Args[1] == "gin"
	plain = &http.Client{Timeout: 90 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 20000}}
	fast  = &fasthttp.Client{MaxConnsPerHost: 20000}
)

func get(scope context.Context, request, path string) error {
	for end := time.Now().Add(time.Duration(rand.Intn(2e5))); time.Now().Before(end); {
	}
	mark, url := fmt.Sprintf("mk%016x", rand.Uint64()), "http://198.18.0.3:9000/"+path
	fmt.Println("call", request, mark)
	if !isGin {
		var call fasthttp.Request
		call.SetRequestURI(url)
		call.Header.Set("X-Mark", mark)
		return fast.Do(&call, nil)
	}
	call, _ := http.NewRequestWithContext(scope, "GET", url, nil)
	call.Header.Set("X-Mark", mark)
	reply, err := plain.Do(call)
	if err == nil {
		defer reply.Body.Close()
		_, err = io.Copy(io.Discard, reply.Body)
	}
	return err
}

func serve(scope context.Context, shape, request string) int {
	group, scope := errgroup.WithContext(scope)
	steps := map[string][]string{"/chain": {"users", "orders", "prices"}, "/wait": {"users", "nap", "orders"}}[shape]
	for count := rand.Intn(40); shape == "/loop" && count >= 0; count-- {
		steps = append(steps, "items")
	}
	for count := 0; shape == "/fan" && count < 20; count++ {
		group.Go(func() error { return get(scope, request, "items") })
	}
	for _, step := range steps {
		if step == "nap" {
			<-time.After(time.Duration(5e7 + rand.Intn(1e8)))
		} else if get(scope, request, step) != nil {
			return 502
		}
	}
	if group.Wait() != nil {
		return 502
	}
	return 200
}

func main() {
	rand.Seed(time.Now().UnixNano())
	if !isGin {
		panic(fasthttp.ListenAndServe(":8000", func(it *fasthttp.RequestCtx) {
			it.SetStatusCode(serve(context.Background(), string(it.Path()), string(it.Request.Header.Peek("X-Mark"))))
		}))
	}
	gin.SetMode(gin.ReleaseMode)
	router := gin.New()
	router.GET("/:shape", func(it *gin.Context) {
		it.String(serve(it.Request.Context(), it.Request.URL.Path, it.GetHeader("X-Mark")), "ok")
	})
	panic(router.Run(":8000"))
}
