// A server, or a client that makes the requests of each line of its input at once. See peer.py.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"

	"github.com/golang/protobuf/ptypes/wrappers"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
)

var secret = os.Getenv("SECRET")

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func newClient(http2 bool) *http.Client {
	config := &tls.Config{InsecureSkipVerify: true}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: http2, MaxIdleConnsPerHost: 500}}
}

func fetch(client *http.Client, url, padding string) int {
	request, _ := http.NewRequest("GET", url+"?token="+secret, nil)
	if strings.HasSuffix(url, "/upload") {
		request, _ = http.NewRequest("POST", url, strings.NewReader(strings.Repeat(secret, 10000)))
	}
	request.Header.Set("Authorization", "Bearer "+secret)
	request.Header.Set("X-Padding", padding)
	response, err := client.Do(request)
	must(err)
	io.Copy(io.Discard, response.Body)
	response.Body.Close()
	return response.StatusCode
}

func serveWeb(port string) {
	backend := newClient(false)
	must(http.ListenAndServeTLS(":"+port, "server.crt", "server.key", http.HandlerFunc(func(out http.ResponseWriter, in *http.Request) {
		io.Copy(io.Discard, in.Body)
		switch in.URL.Path {
		case "/broken":
			out.WriteHeader(503)
		case "/export":
			io.WriteString(out, strings.Repeat(secret, 10000))
		case "/report":
			fetch(backend, os.Getenv("BACKEND")+"/stock", in.Header.Get("X-Padding"))
		}
		io.WriteString(out, secret)
	})))
}

func serveGrpc(port string) {
	keys, _ := credentials.NewServerTLSFromFile("server.crt", "server.key")
	listener, _ := net.Listen("tcp", ":"+port)
	must(grpc.NewServer(grpc.Creds(keys), grpc.UnknownServiceHandler(func(_ interface{}, stream grpc.ServerStream) error {
		message := &wrappers.StringValue{}
		stream.RecvMsg(message)
		if method, _ := grpc.MethodFromServerStream(stream); strings.HasSuffix(method, "Broken") {
			return status.Error(codes.Unavailable, secret)
		}
		return stream.SendMsg(message)
	})).Serve(listener))
}

func main() {
	mode, server := os.Args[1], os.Args[2]
	switch mode {
	case "serve":
		serveWeb(server)
	case "serve-grpc":
		serveGrpc(server)
	}
	var client *http.Client
	var channel *grpc.ClientConn
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); fmt.Println("done") {
		var group sync.WaitGroup
		for _, path := range strings.Fields(lines.Text()) {
			if path == "connect" && mode == "grpc" {
				channel, _ = grpc.Dial(server, grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{InsecureSkipVerify: true})))
			} else if path == "connect" {
				client = newClient(mode == "http2")
			} else {
				group.Add(1)
				go func(path string) {
					defer group.Done()
					if message := (&wrappers.StringValue{Value: secret}); mode == "grpc" {
						channel.Invoke(context.Background(), path, message, message)
					} else {
						fetch(client, "https://"+server+path, "x")
					}
				}(path)
			}
		}
		group.Wait()
	}
}
