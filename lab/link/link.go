// Package link carries TCP connections between two processes, and can silence, delay or redirect them.
//
// Each process of a lab network is configured to reach each of its peers through a link of its own. Network
// faults therefore need no privileges, and no switch in the programs under test.
package link

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const dialTimeout = 10 * time.Second

// Conditions say how a link treats traffic. The zero value forwards it at once.
type Conditions struct {
	// Cut holds back everything, in both directions: data, new connections and closes. As on a real network,
	// nothing tells either end, and what was held arrives when the cut ends.
	Cut bool
	// Delay is added to each direction.
	Delay time.Duration
}

// Stats count what a link has done since it opened.
type Stats struct {
	ForwardedBytes int64
	// DelayedBytes were forwarded late because of Conditions.Delay.
	DelayedBytes int64
	// Held counts the times that a cut stopped a new connection, or one direction of an open one.
	Held int64
}

// Link accepts connections on one address and forwards them to another.
type Link struct {
	listener net.Listener
	running  sync.WaitGroup

	forwardedBytes, delayedBytes, held atomic.Int64

	mu         sync.Mutex
	conditions Conditions
	changed    chan struct{} // closed, and replaced, whenever conditions are set
	route      route
}

// route is where connections go for now. Ending it ends them.
type route struct {
	target string
	ctx    context.Context
	end    context.CancelFunc
}

func newRoute(target string) route {
	ctx, end := context.WithCancel(context.Background())
	return route{target: target, ctx: ctx, end: end}
}

// Open starts a link that listens on listen and forwards to target, which need not be up.
func Open(listen, target string) (*Link, error) {
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return nil, fmt.Errorf("open the link to %s: %w", target, err)
	}
	l := &Link{listener: listener, changed: make(chan struct{}), route: newRoute(target)}
	l.running.Go(l.accept)
	return l, nil
}

// Addr is the address that the link listens on.
func (l *Link) Addr() string { return l.listener.Addr().String() }

// Set changes the conditions, for open connections too.
func (l *Link) Set(conditions Conditions) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conditions = conditions
	close(l.changed)
	l.changed = make(chan struct{})
}

// Redirect drops the open connections, and forwards new ones to target.
func (l *Link) Redirect(target string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.route.end()
	l.route = newRoute(target)
}

// Stats returns the link's counters.
func (l *Link) Stats() Stats {
	return Stats{ForwardedBytes: l.forwardedBytes.Load(), DelayedBytes: l.delayedBytes.Load(), Held: l.held.Load()}
}

// Close drops every connection and frees the address.
func (l *Link) Close() {
	_ = l.listener.Close()
	l.mu.Lock()
	l.route.end()
	l.mu.Unlock()
	l.running.Wait()
}

func (l *Link) accept() {
	for {
		client, err := l.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(10 * time.Millisecond) // out of file descriptors, which passes
			continue
		}
		l.mu.Lock()
		route := l.route
		l.mu.Unlock()
		l.running.Go(func() { l.carry(route, client.(*net.TCPConn)) })
	}
}

// carry joins one client to the route's target until both are done, or either fails.
func (l *Link) carry(route route, client *net.TCPConn) {
	ctx, hangUp := context.WithCancel(route.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = client.Close() })

	if !l.pass(ctx, time.Now()) {
		return
	}
	dialer := net.Dialer{Timeout: dialTimeout}
	conn, err := dialer.DialContext(ctx, "tcp", route.target)
	if err != nil {
		_ = client.SetLinger(0) // a reset is the nearest thing to the refusal that the client would have seen
		return
	}
	server := conn.(*net.TCPConn)
	context.AfterFunc(ctx, func() { _ = server.Close() })

	var directions sync.WaitGroup
	directions.Go(func() { l.pump(ctx, hangUp, client, server) })
	directions.Go(func() { l.pump(ctx, hangUp, server, client) })
	directions.Wait()
}

func (l *Link) current() (Conditions, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conditions, l.changed
}

// pass waits until the conditions let through something that arrived at the given time. It returns false if
// ctx ends first.
func (l *Link) pass(ctx context.Context, arrived time.Time) bool {
	for counted := false; ; {
		conditions, changed := l.current()
		var due <-chan time.Time
		if conditions.Cut {
			if !counted {
				l.held.Add(1)
				counted = true
			}
		} else if wait := conditions.Delay - time.Since(arrived); wait > 0 {
			due = time.After(wait)
		} else {
			return true
		}
		select {
		case <-due:
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
