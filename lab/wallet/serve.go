package wallet

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"trestle.example/trestle/lab/network"
)

// Serve serves the web app of a network's first API on loopback, with the named key as its wallet, until ctx ends.
// It takes any port if the one given is zero or in use, and returns its URL.
func Serve(ctx context.Context, plan *network.Plan, keyName string, port int) (string, error) {
	handler, err := newHandler(ctx, plan, keyName)
	if err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		listener, err = net.Listen("tcp", "127.0.0.1:0")
	}
	if err != nil {
		return "", err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // It returns only when closed.
	context.AfterFunc(ctx, func() { _ = server.Close() })
	return "http://" + listener.Addr().String(), nil
}
