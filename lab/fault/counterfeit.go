package fault

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/lab/adversary/counterfeiter"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// counterfeitState is one destination's attacker, who gets the tokens of every counterfeit there.
type counterfeitState struct {
	made, begun sync.Once
	attacker    *counterfeiter.Counterfeiter
}

func counterfeit(ctx context.Context, a *act) (effect, error) {
	private, err := a.plan.Key(a.plan.Own(network.CounterfeiterKey))
	if err != nil {
		return effect{}, err
	}
	key, storage := keys.InMemory(private), evmtest.BackedStorage
	order := control.Counterfeit{
		Token: a.plan.Deployment().Brindle.Token, Holder: key.Address(), Amount: a.Amount * scenario.Unit,
		Slots: [2]common.Hash{storage.Slot(key.Address()), storage.Supply}, Key: rand.Text(),
	}
	block, err := insist(ctx, a, time.Minute, func(ctx context.Context) (uint64, error) { return a.ledger().Counterfeit(ctx, order) })
	if err != nil {
		return effect{}, err
	}
	a.evidence["block"], a.evidence["holder"] = block, order.Holder
	state := &a.ledgerState().counterfeits
	state.made.Do(func() { state.attacker = a.newCounterfeiter() })
	state.attacker.Give(order.Amount)
	state.begun.Do(func() { a.startCounterfeiter(ctx, state.attacker, key) })
	return effect{witness: func() error {
		burned, sentOnward := state.attacker.Tally()
		a.evidence["burned"], a.evidence["sent_onward"] = burned/scenario.Unit, sentOnward/scenario.Unit
		if leader, found := a.leaderStatus(); found && leader.Head.Number < block {
			return errors.New("the ledger made no block after it")
		}
		return nil
	}}, nil
}

func (a *act) newCounterfeiter() *counterfeiter.Counterfeiter {
	attacker := &counterfeiter.Counterfeiter{Route: a.plan.Deployment(), Caps: genesis.Caps(a.plan.Scenario, protocol.Ashgrove)}
	if others := slices.Delete(a.plan.Routes(), a.plan.Scenario.Route(), a.plan.Scenario.Route()+1); len(others) > 0 {
		attacker.OnwardTo = others[0].Deployment().Brindle.ChainID
	}
	return attacker
}

func (a *act) startCounterfeiter(ctx context.Context, attacker *counterfeiter.Counterfeiter, key keys.Key) {
	attacker.Account = counterfeiter.Dial(key, attacker.Route.Brindle.ChainID, network.URLs(a.plan.Validators(protocol.Brindle)))
	a.running.Go(func() {
		defer attacker.Account.Close()
		attacker.Burn(ctx)
	})
}
