// Package books reads what a ledger's token says of an account: its balance at a time, and the sums of its Transfer events.
// A statement is tied to those.
package books

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

var erc20 = bindings.NewDollarToken()

// Headers is the part of an ethrpc.Client that BlockBefore needs.
type Headers interface {
	HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error)
}

// BlockBefore returns the last block from low to high whose time is before the given one, or low if there is none. Of low, only
// the Number is needed. Where blocks come at an even pace it takes about two requests, and never more than three for each halving.
func BlockBefore(ctx context.Context, ledger Headers, unix uint64, low, high transfer.Block) (_ transfer.Block, err error) {
	if high.Time < unix {
		return high, nil
	}
	if low.Number == 0 && high.Number > 1 { // A genesis block's time is often 0, and says nothing of the pace.
		first, err := blockAt(ctx, ledger, 1)
		if err != nil {
			return low, err
		}
		if first.Time < unix {
			low = first
		} else {
			high = first
		}
	}
	if low.Hash == (common.Hash{}) {
		low, err = blockAt(ctx, ledger, low.Number)
	}
	for step := 1; err == nil && low.Time < unix && low.Number+1 < high.Number; step++ {
		share := (float64(unix-low.Time) - 0.5) / float64(high.Time-low.Time)
		if step%3 == 0 {
			share = 0.5
		}
		var guess transfer.Block
		width := high.Number - low.Number
		if guess, err = blockAt(ctx, ledger, low.Number+min(max(uint64(share*float64(width)), 1), width-1)); guess.Time < unix {
			low = guess
		} else {
			high = guess
		}
	}
	return low, err
}

func blockAt(ctx context.Context, ledger Headers, number uint64) (transfer.Block, error) {
	header, err := ledger.HeaderByNumber(ctx, number)
	if err == nil && header.Number != number {
		err = fmt.Errorf("asked for block %d, the node sent block %d", number, header.Number)
	}
	return transfer.Block{Number: number, Hash: header.Hash, Time: header.Time}, err
}

// BalanceAt asks a token for an account's balance, in one request. A failure's words never name a node.
func BalanceAt(ctx context.Context, ledger ethrpc.Client, token, account common.Address, at transfer.Block) transfer.Balance {
	balance := transfer.Balance{Block: &at.Number}
	switch amount, err := bridge.View(ctx, ledger, token, at.Hash, erc20.PackBalanceOf(account), erc20.UnpackBalanceOf); {
	case errors.Is(err, bridge.ErrOtherContract):
		balance.Missing = fmt.Sprintf("The nodes show no token at block %d.", at.Number)
	case err != nil:
		balance.Missing = fmt.Sprintf("The nodes did not give the state of block %d. Only an archive node keeps old state.", at.Number)
	case !amount.IsInt64():
		balance.Missing = fmt.Sprintf("The balance at block %d is too large for a statement.", at.Number)
	default:
		balance.Amount = new(protocol.Amount(amount.Uint64()))
	}
	return balance
}
