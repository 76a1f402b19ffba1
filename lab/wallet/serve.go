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
// It takes the first of the ports that is free, or any for zero, and returns its URL.
func Serve(ctx context.Context, plan *network.Plan, keyName string, ports ...int) (string, error) {
	handler, err := newHandler(ctx, plan, keyName)
	if err != nil {
		return "", err
	}
	var listener net.Listener
	for _, port := range ports {
		if listener, err = net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port)); err == nil {
			break
		}
	}
	if err != nil {
		return "", err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // It returns only when closed.
	context.AfterFunc(ctx, func() { _ = server.Close() })
	return "http://" + listener.Addr().String(), nil
}
