package books

import (
	"context"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// A fill and an order's fee are ordinary Transfer events between two accounts. The bridge's logs of the same transactions tell
// them from the rest.

// dealing is an account's part in a transaction.
type dealing struct {
	tx    common.Hash
	party common.Address
}

// asides are the fills and fees of a period that may concern one account.
type asides struct {
	fills      map[dealing]bool            // by filler
	feesPaid   map[dealing]protocol.Amount // by collector, as far as no Transfer has matched them
	feesEarned map[common.Hash]protocol.Amount
}

// asides reads them. Logs cannot be selected by a fill's recipient or a fee's payer, so all of the route's are read, but only
// if the statement has such lines.
func (r reader) asides(ctx context.Context, book *transfer.Book, after, last transfer.Block) (asides, error) {
	a := asides{map[dealing]bool{}, map[dealing]protocol.Amount{}, map[common.Hash]protocol.Amount{}}
	if r.Fills != (common.Address{}) {
		topics := [][]common.Hash{{bridge.FilledTopic}, nil, {common.BytesToHash(r.account[:])}}
		if book.Filled.Count > 0 {
			topics = topics[:1]
		}
		if err := r.each(ctx, r.Ends(), topics, after, last, func(log *types.Log) error {
			filled, err := bridge.ParseFilled(log)
			a.fills[dealing{log.TxHash, filled.Filler}] = true
			return err
		}); err != nil {
			return a, err
		}
	}
	if book.OrderFees.Count+book.OrderFeesEarned.Count == 0 {
		return a, nil
	}
	return a, r.each(ctx, r.Ends(), [][]common.Hash{{bridge.FeesPaidTopic}}, after, last, func(log *types.Log) error {
		paid, err := bridge.ParseFeesPaid(log)
		for _, fee := range paid.Fees {
			if fee.Owner == r.account {
				a.feesPaid[dealing{log.TxHash, paid.Collector}] += fee.Amount
			}
			if paid.Collector == r.account {
				a.feesEarned[log.TxHash] += fee.Amount
			}
		}
		return err
	})
}

// take reports whether a key has an amount left, and takes that from it.
func take[K comparable](left map[K]protocol.Amount, key K, amount protocol.Amount) bool {
	if amount == 0 || left[key] < amount {
		return false
	}
	left[key] -= amount
	return true
}
