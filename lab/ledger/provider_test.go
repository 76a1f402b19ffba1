package ledger_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/ledger"
	"trestle.example/trestle/lab/ledger/ledgertest"
)

func TestAProviderRefusesWhatIsOverItsLimitsAndNothingElse(t *testing.T) {
	t.Parallel()
	l := ledgertest.Start(t, ledgertest.Options{Alloc: funded(), Adjust: func(cfg *ledger.Config) {
		cfg.Provider = ledger.Provider{MaxReplyMiB: 0.05, MaxLogs: 1, MaxRange: 2, FeeCap: 1, KeepStates: 2}
		cfg.Chain.MaxTxGas = 3_000_000
	}})
	ctx, node, user := t.Context(), l.Nodes[0], newWallet(0)
	open := dial(t, node.HTTP)
	large := awaitReceipt(t, open, send(t, open, user.next(func(tx *types.DynamicFeeTx) { tx.Data, tx.Gas = make([]byte, 30_000), 1_000_000 })))
	must.Get(l.Control.Halt(ctx, true))
	pair := []*types.Transaction{send(t, open, user.next()), send(t, open, user.next())}
	must.Get(l.Control.Halt(ctx, false))
	busy := awaitReceipt(t, open, pair[0])
	head := awaitReceipt(t, open, send(t, open, user.next())).BlockNumber
	head = big.NewInt(max(head.Int64(), int64(must.Get(l.Control.Halt(ctx, true)).Head.Number)))
	back := func(blocks int64) *big.Int { return big.NewInt(head.Int64() - blocks) }
	costly := newWallet(1).next(func(tx *types.DynamicFeeTx) { tx.GasFeeCap = big.NewInt(10_001 * params.GWei) })

	for _, url := range []string{node.HTTP, node.WS} {
		limited := dial(t, url+ledger.ProviderPath)
		for want, query := range map[string]ethereum.FilterQuery{
			"response size exceeded":     {BlockHash: &large.BlockHash},
			"more than 1 results":        {BlockHash: &busy.BlockHash},
			"exceed maximum block range": {FromBlock: back(2), ToBlock: head, Addresses: []common.Address{{1}}},
		} {
			_, err := limited.FilterLogs(ctx, query)
			expectError(t, err, want)
			must.Get(dial(t, url).FilterLogs(ctx, query))
		}
		must.Get(limited.FilterLogs(ctx, ethereum.FilterQuery{FromBlock: back(1), ToBlock: head, Addresses: []common.Address{{1}}}))
		expectError(t, limited.SendTransaction(ctx, costly), "exceeds the configured cap (1.00 ether)")

		batch := make([]rpc.BatchElem, 2)
		for i := range batch {
			batch[i] = rpc.BatchElem{Method: "eth_getBalance", Args: []any{user.address, (*hexutil.Big)(back(int64(i + 1)))}, Result: new(hexutil.Big)}
		}
		must.NoError(t, limited.Client().BatchCallContext(ctx, batch))
		must.NoError(t, batch[0].Error)
		expectError(t, batch[1].Error, "historical state")
	}
	send(t, open, costly)
	expectError(t, open.SendTransaction(ctx, user.next(func(tx *types.DynamicFeeTx) { tx.Gas = 3_000_001 })), "gas limit too high")

	heads := make(chan *types.Header)
	defer must.Get(dial(t, node.WS+ledger.ProviderPath).SubscribeNewHead(ctx, heads)).Unsubscribe()
	must.Get(l.Control.Halt(ctx, false))
	<-heads
}

func TestARangeQueryFindsEveryLogThatItsBlocksHold(t *testing.T) {
	t.Parallel()
	emitter, alloc := common.Address{0xee}, funded()
	alloc[emitter] = types.Account{Code: common.FromHex("6040356020355f355f5fa3")} // logs the three words of its input as topics
	l := ledgertest.Start(t, ledgertest.Options{Alloc: alloc})
	client, user := dial(t, l.Nodes[0].HTTP), newWallet(0)
	topic := func(n int64) common.Hash { return common.BigToHash(big.NewInt(n)) }

	var all []*types.Log
	for _, topics := range [][3]int64{{1, 0, 5}, {1, 1, 0}, {1, 9_999, 6}, {2, 0, 7}} {
		tx := user.next(func(tx *types.DynamicFeeTx) {
			tx.To, tx.Data = &emitter, append(append(topic(topics[0]).Bytes(), topic(topics[1]).Bytes()...), topic(topics[2]).Bytes()...)
		})
		all = append(all, awaitReceipt(t, client, send(t, client, tx)).Logs...)
	}
	query := ethereum.FilterQuery{FromBlock: common.Big0, ToBlock: new(big.Int).SetUint64(all[len(all)-1].BlockNumber)}
	for _, want := range all {
		for _, query.Topics = range [][][]common.Hash{{want.Topics[:1], want.Topics[1:2]}, {nil, nil, {topic(99), want.Topics[2]}}} {
			if logs := must.Get(client.FilterLogs(t.Context(), query)); len(logs) != 1 || logs[0].TxHash != want.TxHash {
				t.Errorf("the topics %v gave %d logs", query.Topics, len(logs))
			}
		}
	}
}
