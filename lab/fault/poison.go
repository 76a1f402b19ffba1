package fault

import (
	"context"
	"sync"

	"trestle.example/trestle/lab/adversary/poison"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// poisonState has the proxies of each node that is poisoned, however many faults ask for it. Each invents transfers for one route,
// and stands in front of the one before.
type poisonState struct {
	mu      sync.Mutex
	proxies map[scenario.Target][]*poison.Proxy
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
		state.proxies, state.holds = map[scenario.Target][]*poison.Proxy{}, map[scenario.Target]int{}
	}
	if state.holds[a.target] == 0 {
		routes, front := []*network.Plan{a.plan}, honest
		if node.Chain == protocol.Ashgrove {
			routes = a.plan.Routes()
		}
		state.proxies[a.target] = nil
		for _, route := range routes {
			proxy, err := poison.Start(ctx, front, route.Deployment().Leg(node.Chain.Outbound()))
			if err != nil {
				return effect{}, err
			}
			state.proxies[a.target], front = append(state.proxies[a.target], proxy), proxy.Address()
		}
		a.evidence["links"] = redirect(front)
	}
	state.holds[a.target]++
	proxies := state.proxies[a.target]
	return effect{
		witness: func() error {
			var invented, altered int64
			for _, proxy := range proxies {
				transfers, replies := proxy.Tally()
				invented, altered = invented+transfers, altered+replies
			}
			a.evidence["transfers_invented"], a.evidence["replies_altered"] = invented, altered
			return nil
		},
		undo: func(context.Context) error {
			state.mu.Lock()
			defer state.mu.Unlock()
			if state.holds[a.target]--; state.holds[a.target] == 0 {
				redirect(honest)
				for _, proxy := range proxies {
					proxy.Close()
				}
			}
			return nil
		},
	}, nil
}
