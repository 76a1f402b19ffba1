package network

import (
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// On returns the plan as one route sees it: its methods take protocol.Brindle to mean that route's destination.
// A plan that has just been made or read is Brindle's view, which is route 0.
func (p *Plan) On(route int) *Plan {
	view := *p
	view.Scenario = p.Scenario.On(route)
	return &view
}

// Routes returns the plan as each of its routes sees it.
func (p *Plan) Routes() (routes []*Plan) {
	for route := range p.Scenario.RouteNames() {
		routes = append(routes, p.On(route))
	}
	return routes
}

func (p *Plan) contracts() genesis.Route { return genesis.Route(p.Scenario.Route()) }

// Deployment is where the route's contracts are.
func (p *Plan) Deployment() protocol.Deployment {
	return evmtest.AsReleased(p.contracts().Deployment(), p.Release)
}

// Own returns the name of the route's own copy of a key or a file, such as "monitor@cedar". Brindle's is the name itself.
func (p *Plan) Own(name string) string { return own(p.Scenario, name) }

func own(route *scenario.Scenario, name string) string {
	if route.Route() == 0 {
		return name
	}
	return name + "@" + route.RouteName()
}

// NetworkFile is the path of the public file that lists every route.
func (p *Plan) NetworkFile() string { return p.path(networkFile) }

const networkFile = "network.toml"

// Route returns the route as the network file has it.
func (p *Plan) Route() protocol.Route {
	route := protocol.OnlyRoute(p.Deployment())
	route.Name, route.IsFirst = p.Scenario.RouteName(), p.Scenario.Route() == 0
	return route
}

// tables builds a service's table for each route, as [brindle] and [route.NAME].
func tables[T configfile.Table](w *wiring, defaults T, fill func(table *T)) (brindle T, others configfile.Routes[T]) {
	whole := w.Plan
	defer func() { w.Plan = whole }()
	others = configfile.Routes[T]{}
	for _, w.Plan = range whole.Routes() {
		table := defaults
		if fill(&table); w.Route().IsFirst {
			brindle = table
		} else {
			others[w.Route().Name] = table
		}
	}
	return brindle, others
}
