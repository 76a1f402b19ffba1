package index

import (
	"context"
	"math"
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/protocol"
)

var token = bindings.NewDollarToken()

// owedBias is where the index starts counting the sum owed. The Escrow takes over version 1's debts without logging them and
// may then pay them, so the sum of its own events can be negative.
const owedBias = 1 << 62

func amountOf(value *big.Int) protocol.Amount {
	if !value.IsUint64() {
		return math.MaxUint64
	}
	return protocol.Amount(value.Uint64())
}

// reading is a ledger's state at a block, and what its logs must add up to.
type reading struct {
	State
	Totals bridge.Totals
}

// readState reads the contracts' state at a block, in one round trip, and then the finality tag if there is one.
func (ix *Indexer) readState(ctx context.Context, number uint64, at common.Hash) (*reading, error) {
	var state State
	var books bridge.Books
	var hours [len(state.Hourly)]*big.Int
	var paused, blocked bool
	oldHeld, inherited := new(big.Int), new(big.Int)
	flag := func(into *bool, input []byte) ethrpc.Task {
		return func(ctx context.Context) (err error) {
			*into, err = ix.bridge.TokenFlag(ctx, at, input)
			return err
		}
	}
	tasks := []ethrpc.Task{func(ctx context.Context) (err error) {
		if state.Status, books, err = ix.bridge.StatusAndBooks(ctx, at); err == nil {
			state.MintStop, err = ix.bridge.MintStop(ctx, ix.side, books, at)
		}
		if err == nil {
			err = ix.bridge.ReadFeeMark(ctx, &state.Status, at)
		}
		if err == nil && ix.side == protocol.Ashgrove {
			var features bridge.Features
			features, err = ix.bridge.Features(ctx, state.Status, at)
			state.DepositsClosed = features.DepositsClosed
		}
		return err
	}, func(ctx context.Context) (err error) {
		hours, err = bridge.View(ctx, ix.bridge.RPC, ix.bridge.Inbox, at, bridge.Inbox.PackHourlySpending(), bridge.Inbox.UnpackHourlySpending)
		return err
	}}
	if ix.side == protocol.Ashgrove {
		tasks = append(tasks, flag(&paused, token.PackPaused()), flag(&blocked, token.PackIsBlacklisted(ix.bridge.Custodian)))
	}
	if ix.side == protocol.Ashgrove && ix.isTakeover() {
		tasks = append(tasks, func(ctx context.Context) (err error) {
			oldHeld, inherited, err = version1.Backing(ctx, ix.bridge, at)
			return err
		})
	}
	if old := ix.store.archive.Load(); old != nil {
		tasks = append(tasks, func(ctx context.Context) (err error) {
			state.HasArchive, err = ix.hasArchive(ctx, old, number, at)
			return err
		})
	}
	if err := ix.bridge.RPC.Parallel(ctx, tasks...); err != nil {
		return nil, err
	}
	rule, err := ix.finality(ctx, state.Status, number, at)
	if err != nil {
		return nil, err
	}

	for age, spent := range hours {
		state.Hourly[age] = amountOf(spent)
	}
	state.Held, state.Booked, state.Owed, state.MintRoom = amountOf(books.Held), amountOf(books.Booked), amountOf(books.Owed), amountOf(books.MintRoom)
	state.Inherited, state.TokenStopped, state.TagLag, ix.deepest = amountOf(inherited), paused || blocked, rule.TagLag, state.Depth().Deepest()
	totals := state.Totals(books)
	if totals.Owed += owedBias; state.InPhase() == bridge.Waiting {
		state.Held, state.Owed = state.Held+amountOf(oldHeld), state.Inherited
	} else {
		totals.Owed -= state.Inherited
	}
	return &reading{state, totals}, nil
}

func (ix *Indexer) isTakeover() bool { return ix.bridge.Version1 != common.Address{} }

func (ix *Indexer) onBranch(number uint64, at common.Hash) ethrpc.Client {
	return ix.nodes.Linked(ethrpc.Header{Number: number, Hash: at})
}

// finality returns the rule that makes entries final at a block.
func (ix *Indexer) finality(ctx context.Context, status bridge.Status, number uint64, at common.Hash) (protocol.Confirmations, error) {
	onBranch := ix.bridge
	onBranch.RPC = ix.onBranch(number, at) // SECURITY: a tag of another branch makes nothing final.
	return onBranch.Finality(ctx, status, number)
}
