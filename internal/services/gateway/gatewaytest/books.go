package gatewaytest

import (
	"context"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/services/gateway/statement"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// OpenBooks returns the books of the Treasury.
func (k *Link) OpenBooks(db *store.Store) *statement.Books {
	books := &statement.Books{Store: db, Accounts: []common.Address{Treasury.Address()}}
	for _, side := range protocol.Sides {
		n := k.node(side)
		books.Ledgers[side] = statement.Ledger{Nodes: n, Token: k.ledgers.Deployment.End(side).Token, Transactions: n.transactions}
	}
	return books
}

// transactions charges all that an account spent in a block to its first transaction, since these ledgers have one receipt for a block.
func (n node) transactions(ctx context.Context, number uint64, accounts []common.Address) ([]statement.Transaction, error) {
	return serve(ctx, n, func() (own []statement.Transaction, _ error) {
		parent, block := n.ledger.At(number-1), n.ledger.At(number)
		for _, tx := range block.Txs {
			signed := n.ledger.mined[tx.Hash]
			if signed == nil || !slices.Contains(accounts, tx.From) {
				continue
			}
			cost := store.Cost{Block: number, Account: tx.From, Hash: tx.Hash, Gas: new(big.Int), Value: new(big.Int)}
			if signed.Nonce() == parent.State.GetNonce(tx.From) {
				cost.Gas.Sub(parent.State.GetBalance(tx.From).ToBig(), block.State.GetBalance(tx.From).ToBig())
			}
			own = append(own, statement.Transaction{Cost: cost, Nonce: signed.Nonce()})
		}
		return own, nil
	})
}
