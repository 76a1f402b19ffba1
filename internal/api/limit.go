package api

import (
	"context"
	"net/http"
	"net/netip"
	"strings"
	"sync"

	"github.com/danielgtaylor/huma/v2"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"trestle.example/trestle/internal/daemon"
)

const maxClients = 1 << 16

// limiter enforces the rate limits.
type limiter struct {
	Limits
	quotas *lru.Cache[netip.Prefix, *quota]
	nodes  *rate.Limiter

	streamsMu sync.Mutex // also guards each quota's stream count
	streams   int
}

// quota is what one client may still use.
type quota struct {
	requests, nodes *rate.Limiter
	streams         int
	turn            chan struct{} // held by the one stream of the client that reads the index or waits to
}

// quotaKey is the context key of a request's quota.
type quotaKey struct{}

func newLimiter(limits Limits) *limiter {
	quotas, _ := lru.New[netip.Prefix, *quota](maxClients) // The size is positive.
	return &limiter{Limits: limits, quotas: quotas, nodes: perSecond(limits.NodeRate)}
}

func perSecond(count int) *rate.Limiter { return rate.NewLimiter(rate.Limit(count), 2*count) }

func (l *limiter) quota(r *http.Request) *quota {
	peer, _ := netip.ParseAddrPort(r.RemoteAddr) // Requests without an address share one quota.
	address := peer.Addr()
	if l.ClientHeader != "" {
		// SECURITY: the client can forge every entry except the last.
		hops := strings.Join(r.Header.Values(l.ClientHeader), ",")
		if last, err := netip.ParseAddr(strings.TrimSpace(hops[strings.LastIndex(hops, ",")+1:])); err == nil {
			address = last
		}
	}
	network := daemon.ClientNetwork(address)
	if known, found := l.quotas.Get(network); found {
		return known
	}
	fresh := &quota{requests: perSecond(l.Rate), nodes: perSecond(max(l.NodeRate/2, 1)), turn: make(chan struct{}, 1)}
	if known, found, _ := l.quotas.PeekOrAdd(network, fresh); found {
		return known
	}
	return fresh
}

func quotaOf(ctx context.Context) *quota { return ctx.Value(quotaKey{}).(*quota) }

// admitToNodes charges a request for one RPC call. One client may use at most half of the shared rate.
func (l *limiter) admitToNodes(ctx context.Context) error {
	if !quotaOf(ctx).nodes.Allow() || !l.nodes.Allow() {
		return tryAgain(huma.Error429TooManyRequests("The answer needs a ledger's node, and too many have of late. Try again in a second."))
	}
	return nil
}

// admitStream reserves a stream slot until ctx ends.
//
// A client's share shrinks as the slots fill, so that a few clients cannot take them all. The last quarter is kept for clients
// that have no stream yet, and no client may hold more than a fifth of the free slots outside that quarter. Of 256 slots, the
// first client can take 32, the second 26, and eight together 146.
func (l *limiter) admitStream(ctx context.Context) error {
	quota := quotaOf(ctx)
	l.streamsMu.Lock()
	defer l.streamsMu.Unlock()
	free := l.Streams - l.streams - 1
	if free < 0 || quota.streams >= max(1, (free-l.Streams/4)/5) {
		return tryAgain(huma.Error429TooManyRequests("Too many streams are open. Close one, or poll instead."))
	}
	l.streams++
	quota.streams++
	context.AfterFunc(ctx, func() {
		l.streamsMu.Lock()
		defer l.streamsMu.Unlock()
		l.streams--
		quota.streams--
	})
	return nil
}
