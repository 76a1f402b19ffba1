package ethrpc_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/must"
)

// quietProvider serves a ledger whose only transaction is in block 45. Admit is asked before each request, and may refuse it.
func quietProvider(t *testing.T, head *atomic.Uint64, admit func() bool) *ethrpc.Nodes {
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
