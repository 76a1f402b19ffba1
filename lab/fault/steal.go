package fault

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/lab/adversary/thief"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// theftState is the run's one thief, who pools the keys of every steal in force.
type theftState struct {
	mu    sync.Mutex
	thief *thief.Thief
	holds map[scenario.Target]int
}

func signers(s *scenario.Scenario, target scenario.Target) []scenario.Target {
	return slices.DeleteFunc(s.Processes(target), func(t scenario.Target) bool { return t.Kind() != scenario.Signer })
}

func steal(ctx context.Context, a *act) (effect, error) {
	private, err := a.plan.Key(string(a.target))
	if err != nil {
		return effect{}, err
	}
	key, state := keys.InMemory(private), &a.theft
	state.mu.Lock()
	defer state.mu.Unlock()
	if state.thief == nil {
		if state.thief, err = NewThief(a.plan); err != nil {
			return effect{}, err
		}
		state.holds = map[scenario.Target]int{}
		a.running.Go(func() { state.thief.Run(ctx) })
	}
	state.holds[a.target]++
	state.thief.Give(key)
	return effect{
		witness: func() error {
			// If other faults have had both ledgers down, the thief keeps the key until it has had one try.
			for {
				minter, vault := state.thief.Tally(protocol.Brindle), state.thief.Tally(protocol.Ashgrove)
				a.evidence["minter"], a.evidence["vault"] = minter, vault
				if minter.Sent+vault.Sent > 0 {
					return nil
				}
				if !sleepUntil(ctx, time.Now().Add(100*time.Millisecond)) {
					return errors.New("no ledger took a transaction from the thief")
				}
			}
		},
		undo: func(context.Context) error {
			state.mu.Lock()
			defer state.mu.Unlock()
			if state.holds[a.target]--; state.holds[a.target] == 0 {
				state.thief.Forget(key.Address())
			}
			return nil
		},
	}, nil
}

// NewThief returns a thief for the plan's network, who has the attacker's coin and no signer's key yet.
func NewThief(plan *network.Plan) (*thief.Thief, error) {
	wallet, err := plan.Key(network.AttackerKey)
	if err != nil {
		return nil, err
	}
	return thief.New(thief.Setup{
		Deployment: genesis.Deployment,
		URLs:       [2][]string{plan.Sockets(protocol.Ashgrove), plan.Sockets(protocol.Brindle)},
		Wallet:     keys.InMemory(wallet),
		Monitor:    plan.Accounts[string(network.Monitor)],
		Blocked:    scenario.Refused(protocol.Ashgrove)[0],
	}), nil
}
