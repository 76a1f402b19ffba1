package statement

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/gateway/store"
)

// NewLedger returns a ledger that is read from dialled nodes.
func NewLedger(nodes *ethrpc.Quorum, token common.Address) Ledger {
	return Ledger{Nodes: nodes, Token: token, Transactions: dialled{nodes}.transactions}
}

type dialled struct{ nodes *ethrpc.Quorum }

type fullBlock struct {
	Hash         common.Hash `json:"hash"`
	Transactions []listedTx  `json:"transactions"`
}

type listedTx struct {
	Hash  common.Hash    `json:"hash"`
	From  common.Address `json:"from"`
	Nonce hexutil.Uint64 `json:"nonce"`
	Value *hexutil.Big   `json:"value"`
}

type receipt struct {
	BlockHash common.Hash    `json:"blockHash"`
	Status    hexutil.Uint64 `json:"status"`
	GasUsed   hexutil.Uint64 `json:"gasUsed"`
	GasPrice  *hexutil.Big   `json:"effectiveGasPrice"`
	DataFee   *hexutil.Big   `json:"l1Fee"` // An OP Stack chain charges it on top of the gas.
}

// transactions reads the whole block, because a transaction that reverted has no log, and an earlier leader's hashes are not known.
func (d dialled) transactions(ctx context.Context, number uint64, accounts []common.Address) ([]Transaction, error) {
	keepOwn := func(b *fullBlock) {
		b.Transactions = slices.DeleteFunc(b.Transactions, func(tx listedTx) bool { return !slices.Contains(accounts, tx.From) })
	}
	block, err := ethrpc.Ask(ctx, d.nodes, keepOwn, "eth_getBlockByNumber", hexutil.Uint64(number), true)
	if err != nil {
		return nil, err
	}
	return ethrpc.Each(ctx, d.nodes, len(block.Transactions), func(ctx context.Context, i int) (Transaction, error) {
		tx := block.Transactions[i]
		paid, err := ethrpc.Ask[receipt](ctx, d.nodes, nil, "eth_getTransactionReceipt", tx.Hash)
		if err != nil {
			return Transaction{}, err
		} else if paid.BlockHash != block.Hash || paid.GasPrice == nil {
			return Transaction{}, fmt.Errorf("the receipt of %s is of another block, or has no effectiveGasPrice", tx.Hash)
		}
		cost := store.Cost{Block: number, Account: tx.From, Hash: tx.Hash, Gas: new(big.Int).SetUint64(uint64(paid.GasUsed)), Value: orZero(tx.Value)}
		cost.Gas.Mul(cost.Gas, paid.GasPrice.ToInt()).Add(cost.Gas, orZero(paid.DataFee))
		if uint64(paid.Status) != types.ReceiptStatusSuccessful {
			cost.HasReverted, cost.Value = true, new(big.Int)
		}
		return Transaction{cost, uint64(tx.Nonce)}, nil
	})
}

func orZero(wei *hexutil.Big) *big.Int { return cmp.Or(wei, new(hexutil.Big)).ToInt() }
