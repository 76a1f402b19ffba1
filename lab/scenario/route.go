package scenario

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"

	"trestle.example/trestle/protocol"
)

// MaxDestinations is how many routes a scenario may have besides Brindle's.
const MaxDestinations = 16

// Destination is a further ledger, and the route that joins it to Ashgrove.
type Destination struct {
	Name string `toml:"name"`
	ChainSettings
}

// ReportKeys are the keys at the top of report.json. Each ledger has one there too, so no destination can have these names.
var ReportKeys = []string{
	"name", "seed", "ok", "violations", "tolerated", "deposits", "burns", "drained", "mint", "release", "refund", "payments", "fast",
	"paused", "pause_after_s", "stolen", "cap_spent", "reserve", "broken", "routes", "fillers", "onward", "ashgrove", "brindle",
	"wall_s", "faults", "processes", "audit_s", "warnings",
}

func (s *Scenario) destinations() []Destination {
	return append([]Destination{{protocol.Brindle.String(), s.Brindle}}, s.Destinations...)
}

// RouteNames lists the routes, with Brindle's first.
func (s *Scenario) RouteNames() (names []string) {
	for _, destination := range s.destinations() {
		names = append(names, destination.Name)
	}
	return names
}

// Routes returns the scenario as each of its routes sees it.
func (s *Scenario) Routes() (routes []*Scenario) {
	for route := range 1 + len(s.Destinations) {
		routes = append(routes, s.On(route))
	}
	return routes
}

// On returns the scenario as one route sees it: its methods take protocol.Brindle to mean that route's destination.
// A scenario that has just been read is Brindle's view, which is route 0.
func (s *Scenario) On(route int) *Scenario {
	view := *s
	view.route = route
	return &view
}

// Route is the number of the route whose view this is.
func (s *Scenario) Route() int { return s.route }

// RouteName is the name of the route, and of its destination.
func (s *Scenario) RouteName() string { return s.destinations()[s.route].Name }

// RouteOf returns the number of the route that has a ledger's name. Ashgrove, and no name at all, stand for Brindle's.
func (s *Scenario) RouteOf(ledger string) int { return max(0, slices.Index(s.RouteNames(), ledger)) }

// Ledger returns the settings of one of the route's ledgers.
func (s *Scenario) Ledger(side protocol.Side) ChainSettings {
	return [...]ChainSettings{s.Ashgrove, s.destinations()[s.route].ChainSettings}[side]
}

// LedgerName returns the name of one of the route's ledgers.
func (s *Scenario) LedgerName(side protocol.Side) string {
	return [...]string{protocol.Ashgrove.String(), s.RouteName()}[side]
}

// Sides lists the ledgers that belong to the route. Ashgrove belongs to the first, so that a walk over all routes meets each ledger once.
func (s *Scenario) Sides() []protocol.Side { return protocol.Sides[min(s.route, 1):] }

// LedgerNames lists every ledger, with Ashgrove first.
func (s *Scenario) LedgerNames() []string {
	return append([]string{protocol.Ashgrove.String()}, s.RouteNames()...)
}

// Expectations returns what must hold on the route, and whether the route has a table of its own.
func (s *Scenario) Expectations() (expect Expect, isOwn bool) {
	if own, found := s.Expect.Route[s.RouteName()]; found {
		return own, true
	}
	return s.Expect, false
}

// Expects tells whether something is expected of any route.
func (s *Scenario) Expects(isSet func(Expect) bool) bool {
	return slices.ContainsFunc(s.Routes(), func(route *Scenario) bool {
		expect, _ := route.Expectations()
		return isSet(expect)
	})
}

// population is the route's senders and recipients.
func (s *Scenario) population() Users {
	users := s.Users
	users.Count = cmp.Or(s.Ledger(protocol.Brindle).Users, users.Count)
	return users
}

const namePattern = `[A-Za-z][A-Za-z0-9_-]{0,39}`

var (
	wholeName   = regexp.MustCompile(`^` + namePattern + `$`)
	serviceName = regexp.MustCompile(`^(signer|operator|coordinator|monitor|api|gateway|filler)(-|$)`)
)

func (s *Scenario) validateRoutes() *keyError {
	if len(s.Destinations) > MaxDestinations {
		return badKey("name", "is one too many: a scenario has at most %d destinations besides Brindle", MaxDestinations).within("destination[%d]", MaxDestinations)
	}
	if err := cmp.Or(s.Ashgrove.validate(), s.Ashgrove.validateAsHome()); err != nil {
		return err.within("ashgrove")
	}
	if err := s.validateDestination(s.Brindle); err != nil {
		return err.within("brindle")
	}
	for i, destination := range s.Destinations {
		if err := cmp.Or(s.validateName(i), s.validateDestination(destination.ChainSettings)); err != nil {
			return err.within("destination[%d]", i)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.Expect.Route)) {
		if err := s.checkRoute("expect.route."+name, name); err != nil {
			return err
		}
		if s.Expect.Route[name].Route != nil {
			return badKey("expect.route."+name+".route", "means nothing within a route's table: remove it")
		}
	}
	return nil
}

func (s *Scenario) validateName(i int) *keyError {
	switch name := s.Destinations[i].Name; {
	case !wholeName.MatchString(name):
		return badKey("name", "must be a letter followed by at most 39 letters, digits, hyphens or underscores, such as \"cedar\"")
	case slices.Contains(s.LedgerNames()[:2+i], name):
		return badKey("name", "another ledger is called %s", name)
	case slices.Contains(ReportKeys, name):
		return badKey("name", "%q is a key of the report: choose another", name)
	case serviceName.MatchString(name):
		return badKey("name", "%q would read as a service in a fault's target: choose another", name)
	}
	return nil
}

func (l ChainSettings) validateAsHome() *keyError {
	switch {
	case l.OneUpdate != nil:
		return badKey("one_update", "belongs to a destination, since only a Minter has that rule")
	case l.Users != 0:
		return badKey("users", "belongs to a destination: Ashgrove has all of users.count")
	}
	return nil
}

func (s *Scenario) validateDestination(l ChainSettings) *keyError {
	if l.Users != 0 && (l.Users < max(s.Users.Hot, 1) || l.Users > s.Users.Count) {
		return badKey("users", "must be at least 1 and users.hot, and at most users.count")
	}
	return l.validate()
}

func (s *Scenario) checkRoute(key, name string) *keyError {
	if !slices.Contains(s.RouteNames(), name) {
		return badKey(key, "%q is not a route: use one of %s", name, strings.Join(s.RouteNames(), ", "))
	}
	return nil
}

func (s *Scenario) validateOnward(p Phase) *keyError {
	switch {
	case !(p.Onward >= 0 && p.Onward <= maxTransfers):
		return badKey("onward", "must be a rate a second, 0 or more")
	case p.Onward > 0 && p.OnwardTo == "":
		return badKey("onward_to", "is missing, and onward needs it")
	case p.OnwardTo == "":
		return nil
	case p.OnwardTo == p.routeName():
		return badKey("onward_to", "must be another route than the phase's own")
	}
	return s.checkRoute("onward_to", p.OnwardTo)
}

func (p Phase) routeName() string { return cmp.Or(p.Route, protocol.Brindle.String()) }
