// Package statement keeps a gateway's books, and makes statements from them. Payments come from the database, and gas and balances
// from the ledgers' final blocks.
package statement

import (
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/books"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// The errors for a period that the books do not cover.
var (
	ErrPruned    = errors.New("the period is past the gateway's retention")
	ErrNotBooked = errors.New("the gateway has booked no block of the period yet")
)

// Books is safe for concurrent use, except that only one call of Keep may run at a time.
type Books struct {
	Store *store.Store
	// Accounts are those whose gas is counted, with any that were listed before. The first is the treasury.
	Accounts []common.Address
	Ledgers  [len(protocol.Sides)]Ledger
	// Deployment names the ledgers in notes.
	Deployment protocol.Deployment

	// only is the one account whose payments statements have, or nil.
	only *string
	// heldAt is the last time whose holdings are stored and final.
	heldAt [len(protocol.Sides)]time.Time
}

// For returns books whose statements have only the payments of an account, or of all if that is nil. They are not for Keep.
func (b *Books) For(account *string) *Books {
	return &Books{Store: b.Store, Accounts: b.Accounts, Ledgers: b.Ledgers, Deployment: b.Deployment, only: account}
}

func (b *Books) shows(account string) bool { return b.only == nil || *b.only == account }

// showsTreasury reports whether statements have the treasury's balances and transactions, which are the company's own.
func (b *Books) showsTreasury() bool { return b.shows("") }

// Ledger is what the books read of one ledger.
type Ledger struct {
	Nodes ethrpc.Client
	Token common.Address
	// Transactions returns those of some accounts in a block, in order.
	Transactions func(ctx context.Context, block uint64, accounts []common.Address) ([]Transaction, error)
}

// Transaction is one that an account has paid for.
type Transaction struct {
	store.Cost
	Nonce uint64
}

func blockOf(header ethrpc.Header, err error) (transfer.Block, error) {
	return transfer.Block{Number: header.Number, Hash: header.Hash, Time: header.Time}, err
}

// blockBefore returns the last block before a time, up to a given one.
func (l Ledger) blockBefore(ctx context.Context, at time.Time, last transfer.Block) (transfer.Block, error) {
	return books.BlockBefore(ctx, l.Nodes, uint64(at.Unix()), transfer.Block{}, last)
}

// askHoldings reads the balances at a block from the nodes. It leaves out those that they do not give.
func (b *Books) askHoldings(ctx context.Context, side protocol.Side, at transfer.Block) (tokens transfer.Balance, coins []store.Coins) {
	ledger := b.Ledgers[side]
	for _, account := range b.Accounts {
		if wei, err := ledger.Nodes.Balance(ctx, account, at.Hash); err == nil {
			coins = append(coins, store.Coins{Account: account, Wei: wei})
		}
	}
	return books.BalanceAt(ctx, ledger.Nodes, ledger.Token, b.Accounts[0], at), coins
}
