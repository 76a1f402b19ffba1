package api

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
)

// Ashgrove is read over HTTP, and has been quiet for 1,100 blocks.
func TestADenialOverHTTPIsChargedForWhatItAsks(t *testing.T) {
	r := startReplica(t, func(c *Config) { c.Limits.NodeRate = 100 })
	r.deposit(alice, bob, 1)
	r.Ashgrove.Pass(1100)
	r.listThrice(protocol.Sides[:]...)
	r.index()
	ctx, tx := context.WithValue(t.Context(), quotaKey{}, r.limiter.quota(new(http.Request))), common.Hash{9}
	page := must.Get(r.findPage(ctx, isQueued, func(s *index.Snapshot) (index.Page, error) { return s.ByTx(tx, index.Bookmark{}, 1) }))

	var requests atomic.Int64
	node := r.Ashgrove.Serve(t, r.Ashgrove)
	nodes := ethrpc.Dial(r.End(protocol.Ashgrove).ChainID, evmtest.Balance(t, func(evmtest.Request) string {
		requests.Add(1)
		return node
	}))
	defer nodes.Close()
	anyAge := ethrpc.Freshness{MaxAge: math.MaxInt64, MaxAhead: math.MaxInt64}
	older := must.Get(ethrpc.Current(ctx, nodes, anyAge))
	r.Ashgrove.Pass(2)
	page.views[protocol.Ashgrove] = must.Get(ethrpc.Current(ctx, nodes, anyAge))

	patient := context.WithValue(ctx, patientKey{}, true)
	for i, ctx := range []context.Context{patient, ctx, patient} { // The first has to search the empty blocks.
		const tokens = 1000
		r.limiter.nodes = rate.NewLimiter(rate.Every(math.MaxInt32*1000), tokens)
		requests.Store(0)
		_, err := r.askNodes(ctx, tx, page)
		if charged := int64(math.Round(tokens - r.limiter.nodes.Tokens())); !hasStatus(err, http.StatusNotFound) || i > 0 && requests.Load() > 4*charged {
			t.Errorf("lookup %d made %d requests, was charged for %d, and gives %v", i, requests.Load(), charged, err)
		}
		if i == 1 && requests.Load() > 4 {
			t.Errorf("a denial that will not be served made %d requests", requests.Load())
		} else if i != 1 && strings.Contains(fmt.Sprint(err), "moved no money") { // Only transfers were ruled out.
			t.Errorf("lookup %d gives %v", i, err)
		}
		page.views[protocol.Ashgrove] = older // Requests do not reach the nodes in the order of their views.
	}
}

// A client has asked for two unknown hashes a second for a slot, over HTTP nodes. Then the block comes.
func TestAClientsDenialsLeaveTheNodesToItsOwnLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newLimiter(DefaultConfig().Limits)
		client := func(n int) context.Context {
			return context.WithValue(t.Context(), quotaKey{}, limiter.quota(&http.Request{RemoteAddr: fmt.Sprintf("192.0.2.%d:1", n)}))
		}
		var denials sync.WaitGroup
		for range 24 {
			denials.Go(func() {
				ctx, cancel := context.WithTimeout(context.WithValue(client(1), patientKey{}, true), lookupTimeout-12*time.Second)
				defer cancel()
				if limiter.admitToNodes(ctx) != nil || limiter.chargeToNodes(ctx, checkCharge) != nil {
					t.Error("a denial was refused after its wait")
				}
			})
		}
		var refused error
		for range 100 {
			if time.Sleep(101 * time.Millisecond); limiter.admitToNodes(client(2)) != nil {
				t.Error("another client's lookup was refused")
			}
			if err := limiter.admitToNodes(client(1)); err != nil {
				refused = err
			}
		}
		denials.Wait()
		if refused != nil {
			t.Errorf("the client's own lookup was refused: %v", refused)
		}
	})
}
