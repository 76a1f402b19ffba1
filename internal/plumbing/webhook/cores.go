package webhook

import (
	"context"
	"net/http/httptrace"
	"sync"
	"time"
)

// mostWork is longer than it takes to make, sign and write a request. One that takes longer is waiting for its receiver.
const mostWork = 2 * time.Millisecond

// Cores bounds how many requests some senders work on at once, so that a backlog cannot take every core. Nil sets no bound.
type Cores chan struct{}

// NewCores returns a bound.
func NewCores(count int) Cores { return make(Cores, count) }

// take waits for a core. It is given back once a request with the returned context has been written, or by done.
func (c Cores) take(ctx context.Context) (_ context.Context, done func()) {
	if c == nil {
		return ctx, func() {}
	}
	c <- struct{}{}
	giveBack := sync.OnceFunc(func() { <-c })
	late := time.AfterFunc(mostWork, giveBack)
	done = func() {
		late.Stop()
		giveBack()
	}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { done() }}), done
}
