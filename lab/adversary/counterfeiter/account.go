package counterfeiter

import (
	"context"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
)

const (
	// mostAtOnce batches carry a large burst bucket in one block.
	mostAtOnce = 128
	batchGas   = 2_000_000
)

// The attacker outbids the users.
var tip, feeCap = big.NewInt(2 * params.GWei), big.NewInt(100_000 * params.GWei)

// Account is a key on one ledger, which nothing else uses.
type Account struct {
	key       keys.Key
	address   common.Address
	chainID   uint64
	nodes     *ethrpc.Guesser
	nonce     uint64
	hasFailed bool // its last transaction
}

// Dial connects an account that has sent nothing yet to a ledger's nodes.
func Dial(key keys.Key, chainID uint64, urls []string) *Account {
	return &Account{key: key, address: key.Address(), chainID: chainID, nodes: ethrpc.DialQuorum(chainID, urls...).BestEffort()}
}

// Close drops its connections.
func (a *Account) Close() { a.nodes.Close() }

func (a *Account) view(ctx context.Context, to common.Address, input []byte) ([]byte, error) {
	head, err := a.nodes.Head(ctx)
	if err != nil {
		return nil, err
	}
	return a.nodes.Call(ctx, ethereum.CallMsg{From: a.address, To: &to, Data: input}, head.Hash)
}

// call sends a transaction for each input, waits for them all, and tells which succeeded. After a failure it sends none if the
// first would revert, as it does while the bridge is paused.
func (a *Account) call(ctx context.Context, to common.Address, inputs ...[]byte) (succeeded []bool) {
	if len(inputs) == 0 {
		return nil
	}
	if a.hasFailed {
		if _, err := a.view(ctx, to, inputs[0]); err != nil {
			return nil
		}
	}
	var txs []*types.Transaction
	for _, input := range inputs {
		tx, err := keys.SignTx(a.key, &types.DynamicFeeTx{
			ChainID: new(big.Int).SetUint64(a.chainID), Nonce: a.nonce, GasTipCap: tip, GasFeeCap: feeCap, Gas: batchGas, To: &to, Data: input,
		})
		if err != nil {
			panic(err) // the key is in memory
		}
		_ = a.nodes.Send(ctx, tx) // It is sent again until it has a receipt.
		txs, a.nonce = append(txs, tx), a.nonce+1
	}
	for _, tx := range txs {
		succeeded = append(succeeded, a.await(ctx, tx))
	}
	a.hasFailed = !succeeded[len(succeeded)-1]
	return succeeded
}

func (a *Account) await(ctx context.Context, tx *types.Transaction) bool {
	type receipt struct{ Status *hexutil.Uint64 }
	for {
		if got, _ := ethrpc.Ask[receipt](ctx, a.nodes, nil, "eth_getTransactionReceipt", tx.Hash()); got.Status != nil {
			return uint64(*got.Status) == types.ReceiptStatusSuccessful
		}
		if !service.Sleep(ctx, lookEvery) {
			return false
		}
		_ = a.nodes.Send(ctx, tx)
	}
}
