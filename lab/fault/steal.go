package fault

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/lab/adversary/thief"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// theftState is the run's thieves, one for each route, who pool the keys of every steal in force.
type theftState struct {
	mu      sync.Mutex
	thieves []*thief.Thief
	holds   map[scenario.Target]int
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
	for _, route := range a.plan.Routes()[len(state.thieves):] {
		robber, err := NewThief(route)
		if err != nil {
			return effect{}, err
		}
		state.thieves, state.holds = append(state.thieves, robber), map[scenario.Target]int{}
		a.running.Go(func() { robber.Run(ctx) })
	}
	state.holds[a.target]++
	for _, robber := range state.thieves {
		robber.Give(key)
	}
	return effect{
		witness: func() error {
			// If other faults have had both ledgers down, the thief keeps the key until it has had one try.
			for {
				sent := 0
				for i, route := range a.plan.Routes() {
					minter, vault := state.thieves[i].Tally(protocol.Brindle), state.thieves[i].Tally(protocol.Ashgrove)
					a.evidence[route.Own("minter")], a.evidence[route.Own("vault")] = minter, vault
					sent += minter.Sent + vault.Sent
				}
				if sent > 0 {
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
				for _, robber := range state.thieves {
					robber.Forget(key.Address())
				}
			}
			return nil
		},
	}, nil
}

// NewThief returns a thief for the plan's route, who has the attacker's coin and no signer's key yet.
func NewThief(plan *network.Plan) (*thief.Thief, error) {
	wallet, err := plan.Key(plan.Own(network.AttackerKey))
	if err != nil {
		return nil, err
	}
	return thief.New(thief.Setup{
		Deployment: plan.Deployment(),
		URLs:       [2][]string{plan.Sockets(protocol.Ashgrove), plan.Sockets(protocol.Brindle)},
		Wallet:     keys.InMemory(wallet),
		Monitor:    plan.Accounts[plan.Own(string(network.Monitor))],
		Blocked:    scenario.Refused(protocol.Ashgrove)[0],
	}), nil
}
