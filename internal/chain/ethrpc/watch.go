package ethrpc

import (
	"context"
	"encoding/json"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
)

const (
	// A frozen or partitioned node leaves its connection open, so only a probe can detect that it is down.
	probeEvery   = 2 * time.Second
	probeTimeout = 4 * time.Second
	pollEvery    = 500 * time.Millisecond // for HTTP nodes, which have no subscriptions
	redialAfter  = 250 * time.Millisecond
	// A probe during which this many bytes arrived was waiting behind a long reply. New heads alone are far fewer.
	busyBytes = 64 << 10
)

// Head implements Client. While Watch runs, it answers from memory. Otherwise it is also the probe of a WebSocket, which
// go-ethereum does not ping while requests are being written to it.
func (n *Node) Head(ctx context.Context) (Header, error) {
	if latest := n.watched.Load(); latest != nil {
		if limit := n.unconfirmed.Load(); limit != nil && latest.err == nil {
			return Header{}, *limit
		}
		return latest.answer, latest.err
	}
	began, before := time.Now(), n.received.Load()
	head, err := retry(ctx, n, func() (Header, error) { return n.head(ctx) })
	if n.subscribes() && time.Since(began) >= probeTimeout && n.received.Load() == before {
		n.abandon(errSilent)
		n.disconnect()
	}
	return head, err
}

// Watch follows the node's head until ctx ends, and calls changed for each new one.
func (n *Node) Watch(ctx context.Context, changed func()) {
	defer n.watched.Store(nil)
	for {
		err := n.follow(ctx, func(head Header) {
			n.unconfirmed.Store(nil)
			if last := n.watched.Swap(&reply[Header]{answer: head}); last == nil || last.answer.Hash != head.Hash {
				changed()
			}
		})
		n.watched.Store(&reply[Header]{err: err})
		if isTimeout(err) && ctx.Err() == nil {
			n.abandon(errSilent)
		}
		if n.disconnect(); !pause(ctx, redialAfter) {
			return
		}
	}
}

// head asks for the node's newest block. One that is syncing gives an old block, which is for Behind to judge.
func (n *Node) head(ctx context.Context) (Header, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var header wireHeader
	if err := n.call(ctx, &header, "eth_getBlockByNumber", "latest", false); err != nil {
		return Header{}, err
	}
	return n.decode(header)
}

// decode also remembers the block's number.
func (n *Node) decode(wire wireHeader) (Header, error) {
	header, err := wire.decode()
	if err == nil {
		n.numbers.Add(header.Hash, header.Number)
	}
	return header, err
}

// callWithProbeTimeout makes a request that a healthy node answers immediately.
func (n *Node) callWithProbeTimeout(ctx context.Context, result any, method string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return n.call(ctx, result, method)
}

// patiently repeats a probe that timed out while a long reply filled the link.
func (n *Node) patiently(ctx context.Context, probe func() error) error {
	for {
		before := n.received.Load()
		if err := probe(); !isTimeout(err) || ctx.Err() != nil || n.received.Load()-before < busyBytes {
			return err
		}
	}
}

// follow reports each new head until the connection fails.
func (n *Node) follow(ctx context.Context, report func(Header)) error {
	if n.subscribes() {
		return n.subscribe(ctx, report)
	}
	for {
		var head Header
		err := n.patiently(ctx, func() (err error) {
			head, err = retry(ctx, n, func() (Header, error) { return n.head(ctx) })
			return err
		})
		if err != nil {
			return err
		}
		report(head)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollEvery):
		}
	}
}

func (n *Node) subscribe(ctx context.Context, report func(Header)) error {
	setup, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	client, err := n.connect(setup)
	if err != nil {
		return fmt.Errorf("%s: %w", n.name, redact(n.url, err))
	}
	socket, heads := client.link.(*socket), make(chan wireHeader, maxUnreadHeads)
	socket.heads.Store(&heads)
	if err := client.call(setup, new(json.RawMessage), "eth_subscribe", "newHeads"); err != nil {
		return fmt.Errorf("%s: subscribe to new heads: %w", n.name, redact(n.url, err))
	}
	head, err := n.head(ctx)
	if err != nil {
		return err
	}
	report(head)
	var height atomic.Uint64
	height.Store(head.Number)

	// The probe has its own goroutine, so that a slow reply to it never delays a new head.
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() { stop(n.probe(ctx, &height)) }()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-socket.life.Done():
			return fmt.Errorf("%s: the subscription ended: %w", n.name, redact(n.url, context.Cause(socket.life)))
		case announced := <-heads:
			if head, err = n.decode(announced); err != nil {
				return err
			}
			height.Store(head.Number)
			report(head)
		}
	}
}

// probe returns when the node stops answering, or has a block that it did not announce. A lasting rate limit
// only withdraws the head, because dropping the connection would fail every request that is under way.
func (n *Node) probe(ctx context.Context, announced *atomic.Uint64) error {
	for refusals, unheard := 0, 0; ; {
		var height hexutil.Uint64
		before := announced.Load()
		err := n.patiently(ctx, func() error { return n.callWithProbeTimeout(ctx, &height, "eth_blockNumber") })
		if refusals++; err == nil || saysRateLimit(err) {
			refusals = 0
		} else if !isRateLimit(err) || refusals > maxDoubts { // Behind a load balancer, a new connection may reach a node that works.
			return err
		}
		if unheard++; err == nil {
			unheard = 0
			n.unconfirmed.Store(nil)
		} else if unheard > maxDoubts {
			n.unconfirmed.Store(&err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(probeEvery):
		}
		if announced.Load() != before {
			unheard = 0
		} else if uint64(height) > before {
			return fmt.Errorf("%s: it has block %d, and did not announce it", n.name, height)
		}
	}
}
