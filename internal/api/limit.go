package api

import (
	"context"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"

	"github.com/danielgtaylor/huma/v2"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"
)

const rememberedVisitors = 1 << 16

// limiter enforces Limits.
type limiter struct {
	Limits
	visitors *lru.Cache[netip.Prefix, *visitor]
	nodes    *rate.Limiter
	streams  atomic.Int64
}

// visitor is one client's allowance.
type visitor struct {
	requests, nodes *rate.Limiter
	streams         atomic.Int64
}

// visitorKey finds a request's visitor in its context.
type visitorKey struct{}

func newLimiter(limits Limits) *limiter {
	visitors, _ := lru.New[netip.Prefix, *visitor](rememberedVisitors) // The size is positive.
	return &limiter{Limits: limits, visitors: visitors, nodes: perSecond(limits.NodeRate)}
}

func perSecond(count int) *rate.Limiter { return rate.NewLimiter(rate.Limit(count), 2*count) }

func (l *limiter) visitor(r *http.Request) *visitor {
	peer, _ := netip.ParseAddrPort(r.RemoteAddr) // Those without an address share one allowance.
	address := peer.Addr()
	if l.ClientHeader != "" {
		// All but the last entry are the client's own word.
		hops := strings.Join(r.Header.Values(l.ClientHeader), ",")
		if last, err := netip.ParseAddr(strings.TrimSpace(hops[strings.LastIndex(hops, ",")+1:])); err == nil {
			address = last
		}
	}
	address = address.Unmap()
	network, _ := address.Prefix(min(address.BitLen(), 64))
	if known, found := l.visitors.Get(network); found {
		return known
	}
	fresh := &visitor{requests: perSecond(l.Rate), nodes: perSecond(max(l.NodeRate/2, 1))}
	if known, found, _ := l.visitors.PeekOrAdd(network, fresh); found {
		return known
	}
	return fresh
}

func visitorOf(ctx context.Context) *visitor { return ctx.Value(visitorKey{}).(*visitor) }

// admitToNodes spends one question to the nodes. One client cannot use them all up.
func (l *limiter) admitToNodes(ctx context.Context) error {
	if !visitorOf(ctx).nodes.Allow() || !l.nodes.Allow() {
		return tryAgain(huma.Error429TooManyRequests("The answer needs a ledger's node, and too many have of late. Try again in a second."))
	}
	return nil
}

// admitStream takes a place for a stream until ctx ends.
func (l *limiter) admitStream(ctx context.Context) error {
	visitor := visitorOf(ctx)
	all, own := l.streams.Add(1), visitor.streams.Add(1)
	context.AfterFunc(ctx, func() {
		l.streams.Add(-1)
		visitor.streams.Add(-1)
	})
	if all > int64(l.Streams) || own > int64(l.Streams+7)/8 {
		return tryAgain(huma.Error429TooManyRequests("Too many streams are open. Close one, or poll instead."))
	}
	return nil
}
