package index

import (
	"context"
	"math"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

var token = bindings.NewDollarToken()

// readState asks the contracts about a block, all at once, since a node may be far away.
func (f *Follower) readState(ctx context.Context, at common.Hash) (*State, error) {
	var state State
	var paused, blocked bool
	calls, ctx := errgroup.WithContext(ctx)
	number := func(contract common.Address, input []byte) (*big.Int, error) {
		return chain.View(ctx, f.bridge.Ledger, contract, at, input, token.UnpackTotalSupply)
	}
	amount := func(into *protocol.Amount, contract common.Address, input []byte) {
		calls.Go(func() error {
			value, err := number(contract, input)
			if *into = math.MaxUint64; err == nil && value.IsUint64() {
				*into = protocol.Amount(value.Uint64())
			}
			return err
		})
	}
	flag := func(into *bool, input []byte) {
		calls.Go(func() (err error) {
			*into, err = f.bridge.TokenFlag(ctx, at, input)
			return err
		})
	}

	contract := f.bridge.Bridge
	calls.Go(func() (err error) {
		state.Status, err = f.bridge.Status(ctx, at)
		return err
	})
	calls.Go(func() (err error) {
		state.Fee, err = number(contract, chain.Endpoint.PackFee())
		return err
	})
	amount(&state.Minimum, contract, chain.Endpoint.PackMinimum())
	if f.side == Ashgrove {
		amount(&state.Reserve, contract, chain.Endpoint.PackBacking())
		amount(&state.Owed, contract, chain.Endpoint.PackTotalOwed())
		flag(&paused, token.PackPaused())
		flag(&blocked, token.PackIsBlacklisted(contract))
	} else {
		amount(&state.Reserve, f.bridge.Token, token.PackTotalSupply())
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	state.Rules, state.TokenStopped = f.rules, paused || blocked
	return &state, nil
}
