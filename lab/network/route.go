package network

import (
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
func (p *Plan) Deployment() protocol.Deployment { return p.contracts().Deployment() }

// Own returns the name of the route's own copy of a process, a key or a file, such as "monitor@cedar". Brindle's is the name itself.
func (p *Plan) Own(name string) string { return own(p.Scenario, name) }

func own(route *scenario.Scenario, name string) string {
	if route.Route() == 0 {
		return name
	}
	return name + "@" + route.RouteName()
}

// processesOf lists the processes that run one service. A program of trestle serves one route, so each route gets a
// process of its own, with its own config, ports and data. This is the only place that decides so.
func processesOf(s *scenario.Scenario, service Member) (processes []Member) {
	for _, route := range s.Routes() {
		process := service
		process.Name, process.Route = own(route, service.Target), route.Route()
		processes = append(processes, process)
	}
	return processes
}

// serves tells whether a route's transfers depend on the member, if it is a service.
func (m Member) serves(route int) bool { return m.IsNode() || m.Role == Database || m.Route == route }

// Targeted lists the processes that a scenario means by the name of one node or service.
func (p *Plan) Targeted(target scenario.Target) []Member {
	return p.where(func(m Member) bool { return m.Target == string(target) })
}
