package protocol

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// MaxRoutes is the most routes in one network.
const MaxRoutes = 17

// Route is one bridge between the home ledger and a destination. It has its own Escrow, caps and proof of backing.
// Within a route, Ashgrove means the home ledger and Brindle the destination.
type Route struct {
	// Name is the destination's name in files, URLs, IDs and metrics, and Home is the home ledger's.
	Name, Home string
	// IsFirst marks the route that is meant wherever none is named.
	IsFirst bool
	Deployment
}

// OnlyRoute returns the route of a deployment that is in no network file.
func OnlyRoute(d Deployment) Route {
	return Route{Name: Brindle.String(), Home: Ashgrove.String(), IsFirst: true, Deployment: d}
}

// Ledger returns the name of one of the route's ledgers.
func (r Route) Ledger(side Side) string { return [...]string{r.Home, r.Name}[side] }

// Command returns a command line that acts on this route.
func (r Route) Command(words string) string {
	if r.IsFirst || r.Name == "" {
		return "trestle " + words
	}
	return "trestle " + words + " --route " + r.Name
}

// messageWord is a word of a message. A flag, a file's key and a URL are each one word.
var messageWord = regexp.MustCompile(`[^\s(]+`)

// Named returns a message with the route's own names in place of the words "ashgrove" and "brindle".
func (r Route) Named(message string) string {
	return messageWord.ReplaceAllStringFunc(message, func(found string) string {
		for _, side := range Sides {
			if rest, is := strings.CutPrefix(found, side.String()); is && strings.Trim(strings.TrimPrefix(rest, "'s"), ".,:;)") == "" {
				return r.Ledger(side) + rest
			}
		}
		return found
	})
}

// Prefix is the path under which a signer or an API serves the route. They serve the first route without it too.
func (r Route) Prefix() string { return "/routes/" + r.Name }

// Under returns the route's base URL at each of some signers or APIs.
func (r Route) Under(servers ...string) []string {
	if r.IsFirst {
		return servers
	}
	urls := make([]string, len(servers))
	for i, server := range servers {
		urls[i] = strings.TrimSuffix(server, "/") + r.Prefix()
	}
	return urls
}

// Network is the routes that share a home ledger, in the order of their file. It is never empty.
type Network []Route

// Route finds a route by its name. No name means the first.
func (n Network) Route(name string) (Route, error) {
	i := slices.IndexFunc(n, func(r Route) bool { return name == "" || strings.EqualFold(r.Name, name) })
	if i < 0 {
		return Route{}, fmt.Errorf("there is no route %.40q; the routes are %s", name, strings.Join(n.Names(), ", "))
	}
	return n[i], nil
}

// RouteTo finds the route whose destination has a chain ID.
func (n Network) RouteTo(chainID uint64) (_ Route, found bool) {
	if i := slices.IndexFunc(n, func(r Route) bool { return r.Brindle.ChainID == chainID }); i >= 0 {
		return n[i], true
	}
	return Route{}, false
}

// Label returns what a sentence calls the destination of the route with that name. That is the name itself, if there is no label.
func (n Network) Label(name string) string {
	if route, err := n.Route(name); err == nil && name != "" && (route.Brindle.Name != "" || route.Name == Brindle.String()) {
		return route.Deployment.Name(Brindle)
	}
	return name
}

// Names lists the routes' names.
func (n Network) Names() (names []string) {
	for _, route := range n {
		names = append(names, route.Name)
	}
	return names
}

var ledgerName = regexp.MustCompile(`^[a-z][a-z0-9-]{0,31}$`)

// Validate reports the first way in which the routes do not make one network.
func (n Network) Validate() error {
	if len(n) == 0 || len(n) > MaxRoutes {
		return fmt.Errorf("a network has 1 to %d routes, and this has %d", MaxRoutes, len(n))
	}
	first := n[0]
	names := append(n.Names(), first.Home)
	for i, name := range names {
		switch {
		case !ledgerName.MatchString(name):
			return fmt.Errorf("%q cannot name a ledger: use up to 32 small letters, digits and hyphens, starting with a letter", name)
		case slices.Contains(Directions[:], Direction(name)):
			return fmt.Errorf("%q cannot name a ledger, since it names a direction", name)
		case slices.Contains(names[:i], name):
			return fmt.Errorf("two ledgers are named %q", name)
		}
	}
	var problems []error
	for _, route := range n[1:] {
		if route.Ashgrove.ChainID != first.Ashgrove.ChainID || route.Ashgrove.Token != first.Ashgrove.Token {
			problems = append(problems, fmt.Errorf("the routes %s and %s do not lock the same token on the same ledger", first.Name, route.Name))
		}
		if other, _ := n.RouteTo(route.Brindle.ChainID); other.Name != route.Name {
			problems = append(problems, fmt.Errorf("the routes %s and %s both go to chain %d", other.Name, route.Name, route.Brindle.ChainID))
		}
	}
	return errors.Join(problems...)
}
