package api

import (
	"context"
	"encoding/json"
	"math/big"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// balance makes Ashgrove's one URL a load balancer, which sends some requests to a stale node.
func (r *replica) balance(stale, current string, isForStale func(evmtest.Request) bool) {
	nodes := ethrpc.DialQuorum(r.contracts.Ashgrove.ChainID, evmtest.Balance(r.t, func(request evmtest.Request) string {
		if isForStale(request) {
			return stale
		}
		return current
	}))
	r.t.Cleanup(nodes.Close)
	ledger := r.ledgers[protocol.Ashgrove]
	ledger.nodes, ledger.indexer = nodes, index.NewIndexer(r.store, r.contracts, protocol.Ashgrove, nodes)
}

func TestALoneLoadBalancerShowsNoFailureOfAReplacedBlock(t *testing.T) {
	r := startReplica(t)
	r.Ashgrove.Pass(1)
	stale, block := r.peer(), r.Ashgrove.Tip().Number
	stale.outcomes.Store(common.Hash{9}, receiptAt(r.Ashgrove.Tip(), false))
	r.Ashgrove.Reorg(1, false)
	r.Ashgrove.Pass(10)
	r.index()
	current := r.peer()
	r.balance(stale.Serve(t, stale), current.Serve(t, current), func(request evmtest.Request) bool {
		return request.IsFor(block) || request.Method == "eth_getTransactionReceipt"
	})
	ctx := context.WithValue(t.Context(), quotaKey{}, r.limiter.quota(new(http.Request)))
	if got, err := r.receipt(ctx, protocol.Ashgrove, common.Hash{9}, r.store.History(protocol.Ashgrove).Tip()); err == nil {
		t.Errorf("it believes %+v", got)
	}
}

// showing returns the URL of a node that answers every request with one transaction.
func showing(t *testing.T, tx *types.Transaction) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request struct{ ID json.RawMessage }
		_ = json.NewDecoder(r.Body).Decode(&request)
		_ = json.NewEncoder(w).Encode(map[string]any{"jsonrpc": "2.0", "id": request.ID, "result": tx})
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// The URL shows the transaction, and never its receipt.
func TestALoneLoadBalancerDoesNotHaveAFailedTransactionCalledPending(t *testing.T) {
	r := startReplica(t)
	key := must.Get(crypto.GenerateKey())
	tx := types.MustSignNewTx(key, types.LatestSignerForChainID(new(big.Int).SetUint64(r.contracts.Ashgrove.ChainID)), &types.LegacyTx{})
	ask := func() {
		r.listNodes(protocol.Ashgrove, r.nodes[protocol.Ashgrove])
		r.index()
		current := r.peer()
		rest, pool := current.Serve(t, current), showing(t, tx)
		r.balance(pool, rest, func(request evmtest.Request) bool { return request.Method == "eth_getTransactionByHash" })
	}
	ask()
	if got := fetch[TransferPage](r, "/v1/transactions/"+tx.Hash().Hex()).Transfers[0]; got.Stage != "pending" {
		t.Errorf("while it waits, it is %s", got.Stage)
	}
	r.Must(r.Ashgrove.Mine(evmtest.Tx{Effect: func(world *state.StateDB) { world.SetNonce(crypto.PubkeyToAddress(key.PublicKey), 1, 0) }}))
	ask()
	r.refuses("/v1/transactions/"+tx.Hash().Hex(), http.StatusServiceUnavailable, "pending or has failed")
}

func TestAnIndexThatCatchesUpThroughALoadBalancerTakesNoRemovedRelease(t *testing.T) {
	r := startReplica(t)
	r.Send(protocol.Payouts, alice, bob, protocol.Unit)
	r.Brindle.Pass(4)
	r.Ashgrove.Pass(3)
	r.Relay()
	stale, removed := r.peer(), r.Ashgrove.Tip().Number
	stale.Pass(50)
	r.Ashgrove.Reorg(1, false)
	r.Ashgrove.Pass(3)
	r.Relay()
	r.Ashgrove.Pass(40)
	current := r.peer()
	r.balance(stale.Serve(t, stale), current.Serve(t, current), func(request evmtest.Request) bool {
		return request.Method == "eth_getLogs" || request.IsFor(removed)
	})
	for range 30 {
		_, _ = r.ledgers[protocol.Ashgrove].indexer.Step(t.Context(), r.Ashgrove.Tip().Header)
	}
	if tip := r.store.History(protocol.Ashgrove).Tip(); tip != nil && tip.Number >= removed {
		t.Errorf("the index is at block %d, with the logs of the removed block %d", tip.Number, removed)
	}
}

func TestAReplicaThatCannotCatchUpThroughALoadBalancerSaysWhatToDo(t *testing.T) {
	r := startReplica(t)
	r.index()
	r.Ashgrove.Pass(1)
	r.deposit(alice, bob, 1)
	r.Ashgrove.Pass(300)
	current := r.peer()
	url := current.Serve(t, current)
	r.balance(url, url, func(evmtest.Request) bool { return false })
	ledger := r.ledgers[protocol.Ashgrove]
	ledger.current.Store(nil) // as after a restart
	r.try()
	r.refuses("/v1/transfers?sender="+alice.Hex(), http.StatusServiceUnavailable, ethrpc.OneNode)
}
