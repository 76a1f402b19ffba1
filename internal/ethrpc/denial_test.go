package ethrpc_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/must"
)

// quietProvider serves a ledger whose only transaction is in block 45. Admit is asked before each request, and may refuse it.
func quietProvider(t *testing.T, head *atomic.Uint64, admit func() bool, pool ...*types.Transaction) *ethrpc.Nodes {
	used := common.Hash{45}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request struct {
			ID     json.RawMessage
			Method string
			Params []any
		}
		if _ = json.NewDecoder(r.Body).Decode(&request); !admit() {
			http.Error(w, "too many requests", http.StatusTooManyRequests)
			return
		}
		var result any
		switch request.Method {
		case "eth_chainId":
			result = "0x1"
		case "eth_syncing":
			result = false
		case "eth_getBlockByNumber":
			number, err := hexutil.DecodeUint64(fmt.Sprint(request.Params[0]))
			if err != nil {
				number = head.Load()
			}
			block := blockOn(0, number)
			result = map[string]any{
				"number": hexutil.Uint64(number), "hash": block.Hash, "parentHash": block.Parent, "timestamp": hexutil.Uint64(time.Now().Unix()),
				"transactions": map[uint64][]common.Hash{45: {used}}[number],
			}
		case "eth_getTransactionByHash":
			if request.Params[0] == used.Hex() {
				result = map[string]any{"blockNumber": "0x2d", "blockHash": blockOn(0, 45).Hash}
			}
			for _, tx := range pool {
				if request.Params[0] == tx.Hash().Hex() {
					result = tx
				}
			}
		case "eth_getTransactionCount":
			result = "0x1"
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"id": request.ID, "result": result}) //nolint:errchkjson // The client reports a broken reply.
	}))
	t.Cleanup(server.Close)
	nodes := ethrpc.Dial(1, server.URL)
	t.Cleanup(nodes.Close)
	return nodes
}

func denyOn(ctx context.Context, view *ethrpc.View) error {
	_, err := view.ConfirmAbsent(ctx, common.Hash{7}, func(context.Context) (ethrpc.LastUse, error) {
		return ethrpc.LastUse{Block: 45, Link: func(ctx context.Context, hash common.Hash) error { return view.LinkDeeply(ctx, 45, hash, 1) }}, nil
	})
	return err
}

// As an API request through a slow provider does, each try runs out of time after 300 requests.
func TestTheSearchOfAQuietLedgerGoesOnWhereItRanOutOfTime(t *testing.T) {
	t.Parallel()
	var head atomic.Uint64
	var admit atomic.Pointer[func()]
	head.Store(2000)
	admit.Store(new(func() {}))
	nodes := quietProvider(t, &head, func() bool { (*admit.Load())(); return true })
	err := errors.ErrUnsupported
	for try := 0; try < 20 && err != nil; try++ {
		head.Add(5)
		admit.Store(new(func() {}))
		view := must.Get(ethrpc.Current(t.Context(), nodes, ethrpc.Freshness{MaxAge: time.Hour}))
		ctx, cancel := context.WithCancel(t.Context())
		var requests atomic.Int64
		admit.Store(new(func() {
			if requests.Add(1) > 300 {
				cancel()
			}
		}))
		err = denyOn(ctx, view)
		cancel()
	}
	must.NoError(t, err)
}

// The provider's quota is spent after 300 requests, and returns 14 s later, when two series of retries would have ended.
func TestTheSearchOfAQuietLedgerWaitsForAQuota(t *testing.T) {
	t.Parallel()
	var head, requests atomic.Uint64
	var spentAt atomic.Pointer[time.Time]
	head.Store(1100)
	nodes := quietProvider(t, &head, func() bool {
		if requests.Add(1) <= 300 {
			return true
		}
		spentAt.CompareAndSwap(nil, new(time.Now()))
		return time.Since(*spentAt.Load()) > 14*time.Second
	})
	must.NoError(t, denyOn(t.Context(), must.Get(ethrpc.Current(t.Context(), nodes, ethrpc.Freshness{MaxAge: time.Hour}))))
}

// timeLeft is a context whose deadline never comes nearer.
type timeLeft struct {
	context.Context //nolint:containedctx // It is one.
	left            time.Duration
}

func (c timeLeft) Deadline() (time.Time, bool) { return time.Now().Add(c.left), true }

// A status links its blocks again at each new look, by when the first link has used up some of the timeout.
func TestADeepLinkIsNotRefusedForHeadersThatItHasRead(t *testing.T) {
	t.Parallel()
	var head, requests atomic.Uint64
	nodes := quietProvider(t, &head, func() bool { requests.Add(1); return true })
	link := func(at uint64, branch byte, left time.Duration) error {
		head.Store(at)
		view := must.Get(ethrpc.Current(t.Context(), nodes, ethrpc.Freshness{MaxAge: time.Hour}))
		requests.Store(0)
		return view.LinkDeeply(timeLeft{t.Context(), left}, 45, blockOn(branch, 45).Hash, 1)
	}
	must.NoError(t, link(20_100, 0, 202*time.Second))
	if err := link(20_110, 0, 190*time.Second); err != nil || requests.Load() > 50 {
		t.Errorf("the second link took %d requests: %v", requests.Load(), err)
	}
	if err := link(41_000, 0, 190*time.Second); !errors.Is(err, ethrpc.ErrCannotTell) || requests.Load() > 50 {
		t.Errorf("a link over 20,890 new blocks took %d requests: %v", requests.Load(), err)
	}
	if err := link(20_120, 1, 190*time.Second); !errors.Is(err, ethrpc.ErrCannotTell) {
		t.Errorf("a block of another branch gives %v", err)
	}
}

// The provider shows no signed transaction, so its nonce decides nothing.
func TestATransactionIsNotCalledWaitingOnTheWordOfTheLastUse(t *testing.T) {
	t.Parallel()
	var head atomic.Uint64
	confirm := func(at uint64, afterDenial bool) error {
		head.Store(at)
		view := must.Get(ethrpc.Current(t.Context(), quietProvider(t, &head, func() bool { return true }), ethrpc.Freshness{MaxAge: time.Hour}))
		if afterDenial {
			must.NoError(t, denyOn(t.Context(), view))
		}
		return view.ConfirmWaiting(t.Context(), common.Hash{7})
	}
	must.NoError(t, confirm(45+1023, false))
	for _, afterDenial := range []bool{false, true} {
		if err := confirm(45+1024, afterDenial); !errors.Is(err, ethrpc.ErrCannotTell) {
			t.Errorf("on a quiet ledger, it gives %v. A denial came first: %t", err, afterDenial)
		}
	}
}

// The API charges such a lookup as one, and anyone can leave a cheap transaction waiting. Each sender has used nonce 0.
func TestTheNonceShowsThatATransactionWaitsWithOrWithoutAChainID(t *testing.T) {
	t.Parallel()
	key := must.Get(crypto.GenerateKey())
	for _, signer := range []types.Signer{types.HomesteadSigner{}, types.LatestSignerForChainID(big.NewInt(1))} {
		var head, requests atomic.Uint64
		used, waiting := types.MustSignNewTx(key, signer, &types.LegacyTx{}), types.MustSignNewTx(key, signer, &types.LegacyTx{Nonce: 1})
		nodes := quietProvider(t, &head, func() bool { requests.Add(1); return true }, used, waiting)
		var view *ethrpc.View
		for _, at := range []uint64{45, 2000} {
			head.Store(at)
			view = must.Get(ethrpc.Current(t.Context(), nodes, ethrpc.Freshness{MaxAge: time.Hour}))
			requests.Store(0)
			if err := view.ConfirmWaiting(t.Context(), waiting.Hash()); err != nil || requests.Load() > 4 {
				t.Errorf("with chain ID %s, at block %d, it took %d requests: %v", waiting.ChainId(), at, requests.Load(), err)
			}
		}
		if err := view.ConfirmWaiting(t.Context(), used.Hash()); !errors.Is(err, ethrpc.ErrCannotTell) {
			t.Errorf("with chain ID %s, a used nonce gives %v", used.ChainId(), err)
		}
	}
}

// The status of a debt's payment links its payouts in turn, newest first.
func TestLinksToEverOlderBlocksDoNotAddUpPastTheLimit(t *testing.T) {
	t.Parallel()
	var head, requests atomic.Uint64
	head.Store(60_000)
	nodes := quietProvider(t, &head, func() bool { requests.Add(1); return true })
	view := must.Get(ethrpc.Current(t.Context(), nodes, ethrpc.Freshness{MaxAge: time.Hour}))
	link := func(number uint64) error {
		return view.LinkDeeply(timeLeft{t.Context(), time.Minute}, number, blockOn(0, number).Hash, 1)
	}
	must.NoError(t, link(59_000))
	for _, number := range []uint64{39_500, 20_000, 500} {
		if err := link(number); !errors.Is(err, ethrpc.ErrCannotTell) || requests.Load() > 1100 {
			t.Errorf("after %d requests, block %d gives %v", requests.Load(), number, err)
		}
	}
}
