package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/internal/must"
)

// hiddenPool is a node's mempool, which shows a transaction only by its hash.
type hiddenPool struct {
	mu  sync.Mutex
	txs map[uint64]*types.Transaction
	// replaced are still given by their hashes if it isIndexed, as a provider's index may do.
	replaced  []*types.Transaction
	isIndexed bool
	// hidesCount means that a request for the pending nonce meets a rate limit.
	hidesCount bool
	// hidesLookUp means the same for a request for a transaction by its hash.
	hidesLookUp bool
	// failure, if set, answers those requests in place of the rate limit.
	failure func(w http.ResponseWriter, id json.RawMessage)
	// known, if set, is its error for a transaction that it already has.
	known string
	// isReadOnly means that it refuses every transaction.
	isReadOnly bool
}

func (p *hiddenPool) at(nonce uint64) *types.Transaction {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.txs[nonce]
}

func (p *hiddenPool) accept(tx *types.Transaction) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isReadOnly {
		return errors.New("the method eth_sendRawTransaction does not exist/is not available")
	}
	if old := p.txs[tx.Nonce()]; old != nil && old.Hash() == tx.Hash() && p.known != "" {
		return errors.New(p.known)
	}
	if old := p.txs[tx.Nonce()]; old != nil && old.Hash() != tx.Hash() && tx.GasFeeCapCmp(old) <= 0 {
		return errors.New("replacement transaction underpriced")
	}
	if old := p.txs[tx.Nonce()]; old != nil && p.isIndexed {
		p.replaced = append(p.replaced, old)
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
	for _, tx := range slices.AppendSeq(slices.Clone(p.replaced), maps.Values(p.txs)) {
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
		p.mu.Lock()
		isRefused := p.hidesCount && slices.Contains(request.Params, any("pending")) ||
			p.hidesLookUp && request.Method == "eth_getTransactionByHash"
		failure := p.failure
		p.mu.Unlock()
		if isRefused && failure != nil {
			failure(w, request.ID)
			return
		}
		if isRefused {
			http.Error(w, "too many requests", http.StatusTooManyRequests)
			return
		}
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

// Bug clients-55. The payment is stuck at the last node, and a wallet has replaced it at the first.
func TestARememberedHashDoesNotBringBackWhatWasReplaced(t *testing.T) {
	contract, key := common.Address{0xb}, evmtest.Key(1)
	for name, c := range map[string]struct {
		nodes                             int
		isIndexed, hidesCount, isReplaced bool
	}{
		"a lone provider that still gives it": {nodes: 1, isIndexed: true, isReplaced: true},
		"two that still give it":              {nodes: 2, isIndexed: true, isReplaced: true},
		"a denial beside a rate limit":        {nodes: 2, hidesCount: true, isReplaced: true},
		"not replaced":                        {nodes: 2, isIndexed: true},
	} {
		t.Run(name, func(t *testing.T) {
			payment := must.Get(keys.SignTx(key, &types.DynamicFeeTx{
				ChainID: common.Big1, GasTipCap: common.Big1, GasFeeCap: big.NewInt(params.GWei), Gas: 100_000, To: &contract, Data: aPayment,
			}))
			pools, urls := make([]*hiddenPool, c.nodes), make([]string, c.nodes)
			for i := range pools {
				pools[i], urls[i] = serveHiddenPool(t)
				pools[i].isIndexed, pools[i].hidesCount = c.isIndexed, c.hidesCount && i == 0
				must.NoError(t, pools[i].accept(payment))
			}
			wallets := pooledCall(0, creditor, big.NewInt(3*params.GWei))
			if c.isReplaced {
				must.NoError(t, pools[0].accept(wallets))
			}
			l := endpointAt(t, urls...)
			l.contract = contract
			l.pendingOf(key.Address()).add(payment)
			for i, baseFeeGwei := range []int64{10, 10, 100, 100} {
				head := ethrpc.Header{Number: uint64(i) * abandonedAfterBlocks, BaseFee: big.NewInt(baseFeeGwei * params.GWei)}
				l.speedUpEarlier(t.Context(), accountOf(key), head, 0, 1)
				if !c.isReplaced {
					spread(pools[0], pools[1])
				}
			}
			for _, p := range pools {
				if now := p.at(0); isSameCall(now, payment) && now.GasFeeCapIntCmp(big.NewInt(100*params.GWei)) > 0 == c.isReplaced {
					t.Errorf("nonce 0 is held by %s", must.Get(now.MarshalJSON()))
				}
			}
		})
	}
}

// lookFourTimes has a client that remembers a payment wait behind it, at a base fee of 10 gwei.
func lookFourTimes(t *testing.T, payment *types.Transaction, urls ...string) {
	l, key := endpointAt(t, urls...), evmtest.Key(1)
	l.contract = *payment.To()
	l.pendingOf(key.Address()).add(payment)
	for i := range uint64(4) {
		l.speedUpEarlier(t.Context(), accountOf(key), ethrpc.Header{Number: i * abandonedAfterBlocks, BaseFee: big.NewInt(10 * params.GWei)}, 0, 1)
	}
}

func cheapPayment() *types.Transaction {
	return must.Get(keys.SignTx(evmtest.Key(1), &types.DynamicFeeTx{
		ChainID: common.Big1, GasTipCap: common.Big1, GasFeeCap: big.NewInt(params.GWei), Gas: 100_000, To: &common.Address{0xb}, Data: aPayment,
	}))
}

// Bug clients-56.
func TestARememberedPaymentIsSpedUpInEveryNodesWords(t *testing.T) {
	for node, known := range map[string]string{
		"geth": "already known", "anvil": "transaction already imported", "Besu": "Known transaction",
		"Nethermind": "AlreadyKnown", "Erigon": "INTERNAL_ERROR: existing tx with same hash",
	} {
		t.Run(node, func(t *testing.T) {
			pool, url := serveHiddenPool(t)
			pool.known = known
			must.NoError(t, pool.accept(cheapPayment()))
			if lookFourTimes(t, cheapPayment(), url); pool.at(0).GasFeeCapIntCmp(big.NewInt(10*params.GWei)) < 0 {
				t.Error("the payment is still stuck")
			}
		})
	}
}

// Bug clients-57. Both providers still give the payment. One holds a wallet's replacement, and the other's mempool is empty.
func TestAReplacedPaymentIsNotOfferedToANodeThatHasDroppedIt(t *testing.T) {
	holder, holderURL := serveHiddenPool(t)
	empty, emptyURL := serveHiddenPool(t)
	holder.isIndexed, empty.replaced = true, []*types.Transaction{cheapPayment()}
	must.NoError(t, holder.accept(cheapPayment()))
	must.NoError(t, holder.accept(pooledCall(0, creditor, big.NewInt(3*params.GWei))))
	if lookFourTimes(t, cheapPayment(), emptyURL, holderURL); empty.at(0) != nil {
		t.Error("the payment that the wallet replaced is in a mempool again")
	}
}

// Bug clients-58. As above, but the request for the pending nonce meets a rate limit at the node with the replacement.
func TestARateLimitDoesNotPutAReplacedPaymentIntoAnEmptyMempool(t *testing.T) {
	holder, holderURL := serveHiddenPool(t)
	empty, emptyURL := serveHiddenPool(t)
	holder.isIndexed, holder.hidesCount, empty.replaced = true, true, []*types.Transaction{cheapPayment()}
	must.NoError(t, holder.accept(cheapPayment()))
	must.NoError(t, holder.accept(pooledCall(0, creditor, big.NewInt(3*params.GWei))))
	if lookFourTimes(t, cheapPayment(), emptyURL, holderURL); empty.at(0) != nil {
		t.Error("the payment that the wallet replaced is in a mempool again")
	}
}

// Bug checks-11. As above, but the empty node gives no count either.
func TestTwoRateLimitsDoNotPutAReplacedPaymentIntoAnEmptyMempool(t *testing.T) {
	holder, holderURL := serveHiddenPool(t)
	empty, emptyURL := serveHiddenPool(t)
	holder.isIndexed, holder.hidesCount, empty.hidesCount, empty.replaced = true, true, true, []*types.Transaction{cheapPayment()}
	must.NoError(t, holder.accept(cheapPayment()))
	must.NoError(t, holder.accept(pooledCall(0, creditor, big.NewInt(3*params.GWei))))
	if lookFourTimes(t, cheapPayment(), emptyURL, holderURL); empty.at(0) != nil {
		t.Error("the payment that the wallet replaced is in a mempool again")
	}
}

// Bug sdk-67. As above, but the look-up meets the rate limits too. A third still gives the payment by its hash.
func TestTwoNodesThatRefuseReadsAreNotOfferedAReplacedPayment(t *testing.T) {
	holder, holderURL := serveHiddenPool(t)
	empty, emptyURL := serveHiddenPool(t)
	index, indexURL := serveHiddenPool(t)
	holder.hidesCount, holder.hidesLookUp, empty.hidesCount, empty.hidesLookUp = true, true, true, true
	index.replaced = []*types.Transaction{cheapPayment()}
	must.NoError(t, holder.accept(pooledCall(0, creditor, big.NewInt(3*params.GWei))))
	if lookFourTimes(t, cheapPayment(), indexURL, emptyURL, holderURL); empty.at(0) != nil {
		t.Error("the payment that the wallet replaced is in a mempool again")
	}
}

// Bug sdk-68. As above, but the reads fail in other ways.
func TestTwoNodesThatFailReadsAreNotOfferedAReplacedPayment(t *testing.T) {
	for name, failure := range map[string]func(http.ResponseWriter, json.RawMessage){
		"503": func(w http.ResponseWriter, _ json.RawMessage) { w.WriteHeader(http.StatusServiceUnavailable) },
		"internal error": func(w http.ResponseWriter, id json.RawMessage) {
			fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"error":{"code":-32603,"message":"internal error"}}`, id)
		},
	} {
		t.Run(name, func(t *testing.T) {
			holder, holderURL := serveHiddenPool(t)
			empty, emptyURL := serveHiddenPool(t)
			index, indexURL := serveHiddenPool(t)
			for _, p := range []*hiddenPool{holder, empty} {
				p.hidesCount, p.hidesLookUp, p.failure = true, true, failure
			}
			index.replaced = []*types.Transaction{cheapPayment()}
			must.NoError(t, holder.accept(pooledCall(0, creditor, big.NewInt(3*params.GWei))))
			if lookFourTimes(t, cheapPayment(), indexURL, emptyURL, holderURL); empty.at(0) != nil || index.at(0) != nil {
				t.Error("the payment that the wallet replaced is in a mempool again")
			}
		})
	}
}

// Bug sdk-69. As above, but the reads get no answer at all.
func TestTwoNodesThatDropReadsAreNotOfferedAReplacedPayment(t *testing.T) {
	holder, holderURL := serveHiddenPool(t)
	empty, emptyURL := serveHiddenPool(t)
	index, indexURL := serveHiddenPool(t)
	for _, p := range []*hiddenPool{holder, empty} {
		p.hidesCount, p.hidesLookUp, p.failure = true, true, func(http.ResponseWriter, json.RawMessage) { panic(http.ErrAbortHandler) }
	}
	index.replaced = []*types.Transaction{cheapPayment()}
	must.NoError(t, holder.accept(pooledCall(0, creditor, big.NewInt(3*params.GWei))))
	var found error
	if lookFourTimes(t, cheapPayment(), indexURL, emptyURL, holderURL); empty.at(0) != nil || index.at(0) != nil {
		found = errors.New("the payment that the wallet replaced is in a mempool again")
	}
	if !isSameCall(holder.at(0), pooledCall(0, creditor, common.Big1)) {
		t.Error("the wallet's replacement was replaced")
	}
	knownbug.Expect(t, "sdk-69", "in a mempool again", found)
}

func TestTwoDeadNodesDoNotKeepARememberedPaymentStuck(t *testing.T) {
	pool, url := serveHiddenPool(t)
	must.NoError(t, pool.accept(cheapPayment()))
	if lookFourTimes(t, cheapPayment(), url, "http://127.0.0.1:1", "http://127.0.0.1:2"); pool.at(0).GasFeeCapIntCmp(big.NewInt(10*params.GWei)) < 0 {
		t.Error("the payment is still stuck")
	}
}

// The second node has the payment by gossip. The nodes are listed in either order.
func TestANodeThatRefusesEveryTransactionDoesNotKeepARememberedPaymentStuck(t *testing.T) {
	for _, isReadOnly := range []bool{false, true} {
		for first := range 2 {
			t.Run(fmt.Sprint(isReadOnly, first), func(t *testing.T) {
				pool, poolURL := serveHiddenPool(t)
				other, otherURL := serveHiddenPool(t)
				must.NoError(t, errors.Join(pool.accept(cheapPayment()), other.accept(cheapPayment())))
				other.isReadOnly = isReadOnly
				urls := []string{poolURL, otherURL}
				lookFourTimes(t, cheapPayment(), urls[first], urls[1-first])
				var found error
				if spread(pool, other).GasFeeCapIntCmp(big.NewInt(10*params.GWei)) < 0 {
					found = errors.New("the payment is still stuck")
				}
				must.NoError(t, found)
			})
		}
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
	open := func() *pendingHashes { return (&endpoint{sendState: sendState{sentDir: dir}}).pendingOf(creditor) }
	known, next := open(), pooledCall(1, creditor, common.Big32)
	known.add(pooledCall(0, creditor, common.Big32))
	known.add(next)
	hashes := open().prune(1)
	if files := must.Get(os.ReadDir(known.dir)); len(hashes) != 1 || hashes[0] != next.Hash() || len(files) != 1 {
		t.Errorf("it has the hashes %v, and the files %v", hashes, files)
	}
}
