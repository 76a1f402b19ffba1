package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/must"
)

// hiddenPool is a node's mempool, which shows a transaction only by its hash.
type hiddenPool struct {
	mu  sync.Mutex
	txs map[uint64]*types.Transaction
}

func (p *hiddenPool) at(nonce uint64) *types.Transaction {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.txs[nonce]
}

func (p *hiddenPool) accept(tx *types.Transaction) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if old := p.txs[tx.Nonce()]; old != nil && old.Hash() != tx.Hash() && tx.GasFeeCapCmp(old) <= 0 {
		return errors.New("replacement transaction underpriced")
	}
	p.txs[tx.Nonce()] = tx
	return nil
}

// answer returns the result of the requests that depend on the pool, and nil for any other.
func (p *hiddenPool) answer(method string, args []any) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case method == "eth_getTransactionCount" && args[1] == "pending":
		return fmt.Appendf(nil, `"%#x"`, len(p.txs))
	case method != "eth_getTransactionByHash":
		return nil
	}
	for _, tx := range p.txs {
		if tx.Hash().Hex() == args[0] {
			return must.Get(tx.MarshalJSON())
		}
	}
	return []byte("null")
}

func serveHiddenPool(t *testing.T) (*hiddenPool, string) {
	p := &hiddenPool{txs: map[uint64]*types.Transaction{}}
	rest := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(stubNode(t, 0, p.accept))))
	rest.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request struct {
			ID     json.RawMessage
			Method string
			Params []any
		}
		body, _ := io.ReadAll(r.Body)
		_ = json.Unmarshal(body, &request)
		if result := p.answer(request.Method, request.Params); result != nil {
			fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"result":%s}`, request.ID, result)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		rest.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return p, server.URL
}

// A call leaves a payment in the pool at 1 gwei. The base fee is 10 gwei when it is retried, and 100 when it is retried again.
func TestARetryFindsItsOwnStuckTransactionInAHiddenPool(t *testing.T) {
	contract, wallets := common.Address{0xb}, pooledCall(0, creditor, big.NewInt(3*params.GWei))
	unwritable := filepath.Join(t.TempDir(), "file")
	must.NoError(t, os.WriteFile(unwritable, nil, 0o600))
	for name, c := range map[string]struct {
		dir       string
		restarts  bool
		cancelled int // at how many of the two nodes a wallet has replaced it
	}{
		"the same client":           {},
		"a new process":             {dir: t.TempDir(), restarts: true},
		"a folder that is unusable": {dir: unwritable},
		"cancelled":                 {cancelled: 2},
		"cancelled at one node":     {cancelled: 1},
	} {
		t.Run(name, func(t *testing.T) {
			one, oneURL := serveHiddenPool(t)
			two, twoURL := serveHiddenPool(t)
			var l *endpoint
			run := func(from, blocks uint64, baseFeeGwei int64) {
				if l == nil || c.restarts {
					l = endpointAt(t, oneURL, twoURL)
					l.contract, l.sentDir = contract, c.dir
				}
				var sent attempts
				call := idempotentCall{next: func(ethrpc.Header) (step, error) { return step{Call: Call{To: contract, Data: aPayment}}, nil }}
				for block := range blocks {
					head := ethrpc.Header{Number: from + block, BaseFee: big.NewInt(baseFeeGwei * params.GWei)}
					must.NoError(t, l.attempt(t.Context(), accountOf(evmtest.Key(1)), call, head, &sent))
				}
			}
			run(0, 1, 1)
			first := spread(one, two)
			for _, p := range []*hiddenPool{one, two}[:c.cancelled] {
				must.NoError(t, p.accept(wallets))
			}
			for i, baseFeeGwei := range []int64{10, 100} {
				run(uint64(20*i+1), 18, baseFeeGwei)
				switch now := one.at(0); {
				case c.cancelled > 0 && now.Hash() != wallets.Hash():
					t.Fatal("it replaced the wallet's transaction")
				case c.cancelled == 0 && (!isSameCall(spread(one, two), first) || one.at(0).GasFeeCapIntCmp(big.NewInt(baseFeeGwei*params.GWei)) < 0):
					t.Fatalf("at %d gwei, nonce 0 is held by %s", baseFeeGwei, must.Get(now.MarshalJSON()))
				}
			}
		})
	}
}

// spread gives both pools the better offer for nonce 0, as gossip would, and returns it.
func spread(one, two *hiddenPool) *types.Transaction {
	for _, tx := range []*types.Transaction{one.at(0), two.at(0)} {
		if tx != nil {
			_, _ = one.accept(tx), two.accept(tx)
		}
	}
	return one.at(0)
}

func TestTheHashesOfUsedNoncesAreForgotten(t *testing.T) {
	dir := t.TempDir()
	open := func() *pendingHashes { return (&endpoint{sentDir: dir}).pendingOf(creditor) }
	known, next := open(), pooledCall(1, creditor, common.Big32)
	known.add(pooledCall(0, creditor, common.Big32))
	known.add(next)
	hashes := open().prune(1)
	if files := must.Get(os.ReadDir(known.dir)); len(hashes) != 1 || hashes[0] != next.Hash() || len(files) != 1 {
		t.Errorf("it has the hashes %v, and the files %v", hashes, files)
	}
}
