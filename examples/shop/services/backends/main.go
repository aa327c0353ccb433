// The shop's five small Go services. The program's name says which one it is.
package main

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"time"
)

// A handler does a request's work and gives its status.
type handler func(*http.Request) int

var client = http.Client{Timeout: timeout(), Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}

func work(medianMs float64) handler {
	return func(*http.Request) int {
		pause(medianMs)
		return http.StatusOK
	}
}

func forward(url string, attempts int) handler {
	return func(request *http.Request) int {
		for attempt := 0; attempt < attempts && request.Context().Err() == nil; attempt++ {
			time.Sleep(time.Duration(attempt) * 20 * time.Millisecond)
			if post(request, url) {
				return http.StatusOK
			}
		}
		return http.StatusBadGateway
	}
}

func post(parent *http.Request, url string) bool {
	request, _ := http.NewRequestWithContext(parent.Context(), http.MethodPost, url, nil)
	request.Header.Set("X-Mark", newMark(parent))
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK
}

func main() {
	name := filepath.Base(os.Args[0])
	handle := map[string]handler{
		"inventory": work(8),
		"bank":      work(40),
		"risk":      work(12),
		"payments":  forward("http://bank:8080/transfers", 3),
		"fraud":     forward("http://risk:8080/scores", 1),
	}[name]
	go followOrders()
	http.HandleFunc("/healthz", func(http.ResponseWriter, *http.Request) {})
	http.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		status := staged(request, handle)
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(status)
		fmt.Fprintf(writer, `{"service":%q,"ok":%t}`, name, status == http.StatusOK)
	})
	if len(os.Args) == 3 {
		log.Fatal(http.ListenAndServeTLS(":8443", os.Args[1], os.Args[2], nil))
	}
	log.Fatal(http.ListenAndServe(":8080", nil))
}
