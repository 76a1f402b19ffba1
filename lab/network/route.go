package network

import (
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// On returns the plan as one route sees it: its methods take protocol.Brindle to mean that route's destination, and list
// the services that serve that route. A plan that has just been made or read is Brindle's view, which is route 0.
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

// Own returns the name of the route's own copy of a process, a key or a file, such as "monitor@cedar". Brindle's is the name itself.
func (p *Plan) Own(name string) string { return own(p.Scenario, name) }

func own(route *scenario.Scenario, name string) string {
	if route.Route() == 0 {
		return name
	}
	return name + "@" + route.RouteName()
}

// servesAll has the roles of which one process serves every route. Any other gets a process for each route, with its own
// config, ports and data.
var servesAll = map[Role]bool{
	Gateway:     true,
	Signer:      true,
	Monitor:     true,
	Coordinator: true,
	Filler:      true,
	API:         true,
}

// processesOf lists the processes that run one service.
func processesOf(s *scenario.Scenario, service Member) (processes []Member) {
	if servesAll[service.Role] {
		service.Name = service.Target
		return []Member{service}
	}
	for _, route := range s.Routes() {
		process := service
		process.Name, process.Route = own(route, service.Target), route.Route()
		processes = append(processes, process)
	}
	return processes
}

// serves tells whether a route's transfers depend on the member, if it is a service.
func (m Member) serves(route int) bool {
	return m.IsNode() || m.Role == Database || servesAll[m.Role] || m.Route == route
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

// feedsFor returns the signers' URLs as a program of one role lists them. One that has a single route's deployment file
// needs that route's prefix.
func (p *Plan) feedsFor(reader Role, signers []string) []string {
	if servesAll[reader] || !servesAll[Signer] {
		return signers
	}
	return p.Route().Under(signers...)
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

// Targeted lists the processes that a scenario means by the name of one node or service.
func (p *Plan) Targeted(target scenario.Target) []Member {
	return p.where(func(m Member) bool { return m.Target == string(target) })
}
