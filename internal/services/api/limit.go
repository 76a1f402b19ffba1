package api

import (
	"context"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"trestle.example/trestle/internal/plumbing/daemon"
)

const (
	maxClients = 1 << 16
	// maxWaiting is how many requests may wait for their min_block. It leaves most of the server's connections to other requests.
	maxWaiting = 1_024
	// maxUnfiltered is how many of the streams may carry every event.
	maxUnfiltered = 256
	// maxExports is how many exports may be open at once.
	maxExports = 64
	// modestClients is how many clients can each have their modest share of the nodes.
	modestClients = 25
	// roomToLink is the burst that a look-up needs for its linkCost, beside the share that it leaves to quotes.
	roomToLink = 2
)

// limiter enforces the rate limits.
type limiter struct {
	Limits
	quotas *lru.Cache[netip.Prefix, *quota]
	nodes  *rate.Limiter

	slotsMu                               sync.Mutex // also guards each quota's counts
	streams, unfiltered, exports, waiting int
}

// quota is what one client may still use.
type quota struct {
	requests, nodes                       *rate.Limiter
	modest                                *rate.Limiter // the part of nodes that goes before other clients' further requests
	streams, unfiltered, exports, waiting int
	turn                                  turn // held by the one stream of the client that reads the index or waits to
	reports                               turn // the same for its statements and searches
}

// quotaKey is the context key of a request's quota.
type quotaKey struct{}

func newLimiter(limits Limits) *limiter {
	quotas, _ := lru.New[netip.Prefix, *quota](maxClients) // The size is positive.
	return &limiter{Limits: limits, quotas: quotas, nodes: toNodes(limits.NodeRate, roomToLink)}
}

func perSecond(count int) *rate.Limiter { return rate.NewLimiter(rate.Limit(count), 2*count) }

// toNodes is perSecond for requests to nodes. However low the rate, its burst holds one look-up, and so many more requests.
func toNodes(count, more int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(max(count, 1)), max(2*count, 1+receiptCost+more))
}

func (l *limiter) quota(r *http.Request) *quota {
	peer, _ := netip.ParseAddrPort(r.RemoteAddr) // Requests without an address share one quota.
	address := peer.Addr()
	if client, found := lastHop(r.Header.Values(l.ClientHeader)); found {
		address = client
	}
	network := daemon.ClientNetwork(address)
	if known, found := l.quotas.Get(network); found {
		return known
	}
	fresh := &quota{
		requests: perSecond(l.Rate), nodes: toNodes(l.NodeRate/2, roomToLink), modest: toNodes(l.NodeRate/modestClients, 0), turn: newTurn(), reports: newTurn(),
	}
	if known, found, _ := l.quotas.PeekOrAdd(network, fresh); found {
		return known
	}
	return fresh
}

func quotaOf(ctx context.Context) *quota { return ctx.Value(quotaKey{}).(*quota) }

// admitToNodes is charge for an answer that can do without the nodes. It leaves a fifth of each burst to quotes, which cannot.
// There must also be room for the requests that may follow, or cheaper look-ups would always take it first.
func (l *limiter) admitToNodes(ctx context.Context, requests, following int) bool {
	own := quotaOf(ctx).nodes
	return own.Tokens() >= float64(requests+following+own.Burst()/5) && l.charge(ctx, requests, following+l.nodes.Burst()/5)
}

// charge reports whether node_rate has room for so many requests to each node and some to spare, and counts them. It never waits.
// One client may use at most half of the rate, and half of the shared burst is kept for clients that have asked little.
func (l *limiter) charge(ctx context.Context, requests, spare int) bool {
	own, now := quotaOf(ctx), time.Now()
	if own.modest.TokensAt(now) < float64(requests) {
		spare += l.NodeRate
	}
	if l.nodes.TokensAt(now) < float64(requests+spare) || !own.nodes.AllowN(now, requests) {
		return false
	}
	own.modest.AllowN(now, requests)
	return l.nodes.AllowN(now, requests)
}

// admitStream reserves a stream slot until ctx ends.
func (l *limiter) admitStream(ctx context.Context) error {
	return holdUntilDone(ctx, l.take(l.Streams, &l.streams, &quotaOf(ctx).streams))
}

// admitUnfiltered reserves the further slot that a stream of every event needs.
func (l *limiter) admitUnfiltered(ctx context.Context) error {
	return holdUntilDone(ctx, l.take(maxUnfiltered, &l.unfiltered, &quotaOf(ctx).unfiltered))
}

// admitExport reserves an export's slot until ctx ends.
func (l *limiter) admitExport(ctx context.Context) error {
	release := l.take(maxExports, &l.exports, &quotaOf(ctx).exports)
	if release == nil {
		return tryAgain(huma.Error429TooManyRequests("Too many exports are under way. Wait for one to end."))
	}
	return holdUntilDone(ctx, release)
}

func holdUntilDone(ctx context.Context, release func()) error {
	if release == nil {
		return tryAgain(huma.Error429TooManyRequests("Too many streams are open. Close one, or poll instead."))
	}
	context.AfterFunc(ctx, release)
	return nil
}

// admitWait reserves a slot for a request that waits for a block. It returns nil if there is none.
func (l *limiter) admitWait(ctx context.Context) (release func()) {
	return l.take(maxWaiting, &l.waiting, &quotaOf(ctx).waiting)
}

// take reserves one of some slots, of which all clients hold taken, and this one holds own. It returns nil if the client may not.
//
// A client's share shrinks as the slots fill, so that a few clients cannot take them all. The last quarter is kept for clients
// that have none yet, and no client may hold more than a fifth of the free slots outside that quarter. Of 256 slots, the
// first client can take 32, the second 26, and eight together 146.
func (l *limiter) take(slots int, taken, own *int) (release func()) {
	l.slotsMu.Lock()
	defer l.slotsMu.Unlock()
	free := slots - *taken - 1
	if free < 0 || *own >= max(1, (free-slots/4)/5) {
		return nil
	}
	*taken++
	*own++
	return func() {
		l.slotsMu.Lock()
		defer l.slotsMu.Unlock()
		*taken--
		*own--
	}
}
