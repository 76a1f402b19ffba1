package fault

import (
	"context"
	"sync"

	"trestle.example/trestle/lab/adversary/poison"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/scenario"
)

// poisonState has one proxy for each node that is poisoned, however many faults ask for it.
type poisonState struct {
	mu      sync.Mutex
	proxies map[scenario.Target]*poison.Proxy
	holds   map[scenario.Target]int
}

func poisonNode(ctx context.Context, a *act) (effect, error) {
	node, _ := a.plan.Member(string(a.target))
	honest, state := node.Address(network.PublicPort), &a.poisons
	redirect := func(address string) (links int) {
		for _, edge := range a.supervisor.Edges(node.Name) {
			if edge.Target == honest {
				edge.Redirect(address)
				links++
			}
		}
		return links
	}

	state.mu.Lock()
	defer state.mu.Unlock()
	if state.proxies == nil {
		state.proxies, state.holds = map[scenario.Target]*poison.Proxy{}, map[scenario.Target]int{}
	}
	if state.holds[a.target] == 0 {
		proxy, err := poison.Start(ctx, honest, genesis.Deployment.Route(node.Chain.Outbound()))
		if err != nil {
			return effect{}, err
		}
		state.proxies[a.target], a.evidence["links"] = proxy, redirect(proxy.Address())
	}
	state.holds[a.target]++
	proxy := state.proxies[a.target]
	return effect{
		witness: func() error {
			a.evidence["transfers_invented"], a.evidence["replies_altered"] = proxy.Tally()
			return nil
		},
		undo: func(context.Context) error {
			state.mu.Lock()
			defer state.mu.Unlock()
			if state.holds[a.target]--; state.holds[a.target] == 0 {
				redirect(honest)
				proxy.Close()
			}
			return nil
		},
	}, nil
}
