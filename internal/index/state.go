package index

import (
	"context"
	"math"
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
)

var token = bindings.NewDollarToken()

// owedBias is where the index starts counting the sum owed. A successor takes over its predecessor's debts without logging
// them and may then pay them, so the sum of its own events can be negative.
const owedBias = 1 << 62

// totals returns what the contract's logs must add up to.
func (s *State) totals() bridge.Totals {
	return s.Totals(owedBias + s.Owed - s.Inherited + s.HeirPayments)
}

func amountOf(value *big.Int) protocol.Amount {
	if !value.IsUint64() {
		return math.MaxUint64
	}
	return protocol.Amount(value.Uint64())
}

// readState reads the contracts' state at a block, in one round trip, and then the finality tag if there is one.
func (ix *Indexer) readState(ctx context.Context, number uint64, at common.Hash) (*State, error) {
	var state State
	var paused, blocked bool
	amount := func(into *protocol.Amount, contract common.Address, input []byte) ethrpc.Task {
		return func(ctx context.Context) error {
			value, err := bridge.View(ctx, ix.bridge.RPC, contract, at, input, token.UnpackTotalSupply)
			if err == nil {
				*into = amountOf(value)
			}
			return err
		}
	}
	flag := func(into *bool, input []byte) ethrpc.Task {
		return func(ctx context.Context) (err error) {
			*into, err = ix.bridge.TokenFlag(ctx, at, input)
			return err
		}
	}

	contract := ix.bridge.Bridge
	tasks := []ethrpc.Task{func(ctx context.Context) (err error) {
		state.Status, err = ix.bridge.Status(ctx, at)
		return err
	}}
	if ix.side == protocol.Brindle {
		tasks = append(tasks, amount(&state.Reserve, ix.bridge.Token, token.PackTotalSupply()))
	} else {
		tasks = append(tasks,
			amount(&state.Reserve, contract, bridge.Endpoint.PackBacking()), amount(&state.Owed, contract, bridge.Endpoint.PackTotalOwed()),
			flag(&paused, token.PackPaused()), flag(&blocked, token.PackIsBlacklisted(contract)))
		if ix.predecessor != (common.Address{}) {
			tasks = append(tasks, amount(&state.Inherited, ix.predecessor, bridge.Endpoint.PackTotalOwed()))
		}
	}
	tasks = append(tasks, func(ctx context.Context) error {
		hours, err := bridge.View(ctx, ix.bridge.RPC, contract, at, bridge.Endpoint.PackHourlySpending(), bridge.Endpoint.UnpackHourlySpending)
		for age := 0; err == nil && age < len(hours); age++ {
			state.Hourly[age] = amountOf(hours[age])
		}
		return err
	})
	if err := ix.bridge.RPC.Parallel(ctx, tasks...); err != nil {
		return nil, err
	}
	if state.InPhase() == bridge.Waiting {
		state.Inherited = 0
	}
	rule, err := ix.finality(ctx, state.Status, number, at)
	if err == nil {
		state.Heirs, err = ix.readHeirs(ctx, state.Status, at)
	}
	for i := 0; err == nil && i < len(state.Heirs); i++ {
		var payments protocol.Amount
		err = ix.bridge.RPC.Parallel(ctx, amount(&payments, state.Heirs[i], bridge.Endpoint.PackDebtPayments()), func(ctx context.Context) error {
			epoch, err := bridge.View(ctx, ix.bridge.RPC, state.Heirs[i], at, bridge.Endpoint.PackEpoch(), bridge.Endpoint.UnpackEpoch)
			state.HeirRepaired = state.HeirRepaired || epoch > 0
			return err
		})
		state.HeirPayments += payments
	}
	if err != nil {
		return nil, err
	}
	state.TokenStopped, state.TagLag, ix.deepest = paused || blocked, rule.TagLag, state.Depth().Deepest()
	return &state, nil
}

// finality returns the rule that makes entries final at a block.
func (ix *Indexer) finality(ctx context.Context, status bridge.Status, number uint64, at common.Hash) (protocol.Confirmations, error) {
	onBranch := ix.bridge
	onBranch.RPC = ix.nodes.At(ethrpc.Header{Number: number, Hash: at}) // SECURITY: a tag of another branch makes nothing final.
	return onBranch.Finality(ctx, status, number)
}
