package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
)

// neighbourWait is the longest that an answer waits for another route's index.
const neighbourWait = 100 * time.Millisecond

// routeSet is the routes of a replica's network. Each that it serves has a server of its own, which shares nothing with the others.
type routeSet struct {
	network protocol.Network
	// servers is by name, and unopened says why a route that should have one has none. Neither changes once requests are taken.
	servers  map[string]*server
	unopened map[string]error
}

func newRouteSet(network protocol.Network) *routeSet {
	return &routeSet{network, map[string]*server{}, map[string]error{}}
}

// served lists the servers in the network's order.
func (rs *routeSet) served() (servers []*server) {
	for _, route := range rs.network {
		if s := rs.servers[route.Name]; s != nil {
			servers = append(servers, s)
		}
	}
	return servers
}

// find returns the server of a route, or the problem of a request for it. No name means the first.
func (rs *routeSet) find(name string) (*server, huma.StatusError) {
	route, err := rs.network.Route(name)
	switch {
	case err != nil:
		return nil, huma.Error422UnprocessableEntity("The route is wrong: " + err.Error() + ".")
	case rs.unopened[route.Name] != nil:
		return nil, huma.Error503ServiceUnavailable(fmt.Sprintf("This replica cannot open its index of the route %s. Ask another.", route.Name))
	case rs.servers[route.Name] == nil:
		return nil, huma.Error503ServiceUnavailable(fmt.Sprintf("This replica does not serve the route %s. Ask another.", route.Name))
	}
	return rs.servers[route.Name], nil
}

// handler serves the public port. It passes each request to the server of its route.
func (rs *routeSet) handler() http.Handler {
	door := rs.served()[0] // Its limits cover the requests that are no route's.
	pass := func(w http.ResponseWriter, r *http.Request, name, path string) {
		s, problem := rs.find(name)
		if problem != nil {
			door.guard(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { writeProblem(w, problem) })).ServeHTTP(w, r)
			return
		}
		if path != r.URL.Path {
			r = r.Clone(r.Context())
			r.URL.Path, r.URL.RawPath = path, ""
		}
		s.public.ServeHTTP(w, r)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { pass(w, r, "", r.URL.Path) })
	mux.HandleFunc("/routes/{route}/{rest...}", func(w http.ResponseWriter, r *http.Request) {
		pass(w, r, r.PathValue("route"), "/"+r.PathValue("rest"))
	})
	mux.Handle("/v1/routes", door.public)
	mux.Handle("/openapi.json", door.public)
	for _, prefix := range []string{"", "/routes/{under}"} {
		mux.HandleFunc(prefix+"/v1/transfers/{route}/{direction}/{lane}/{number}", func(w http.ResponseWriter, r *http.Request) {
			pass(w, r, r.PathValue("route"), strings.Join([]string{"/v1/transfers", r.PathValue("direction"), r.PathValue("lane"), r.PathValue("number")}, "/"))
		})
	}
	byHash := door.guard(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s, unchecked := rs.locate(r.Context(), common.HexToHash(r.PathValue("hash")))
		if r = r.WithContext(context.WithValue(r.Context(), uncheckedKey{}, unchecked)); s == door {
			door.operations.ServeHTTP(w, r)
		} else {
			s.public.ServeHTTP(w, r)
		}
	}))
	if len(rs.network) > 1 {
		mux.Handle("/v1/transactions/{hash}", byHash)
		mux.Handle("/v1/transactions/{hash}/{form}", byHash)
	}
	return rs.namingBridge(mux)
}

// bridgeHeader says which bridge a base URL serves, so that a client can tell that it was given another's. It has the chain IDs
// of the two ledgers and the Escrow, which a move keeps.
const bridgeHeader = "Trestle-Bridge"

// namingBridge names the route of the request's base URL, even where a hash or an ID leads to another route's transfer.
func (rs *routeSet) namingBridge(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var name string
		if rest, isUnder := strings.CutPrefix(r.URL.Path, "/routes/"); isUnder {
			name, _, _ = strings.Cut(rest, "/")
		}
		if route, err := rs.network.Route(name); err == nil {
			w.Header().Set(bridgeHeader, fmt.Sprintf("%d/%d/%#x", route.Ashgrove.ChainID, route.Brindle.ChainID, route.Ashgrove.Custodian[:]))
		}
		next.ServeHTTP(w, r)
	})
}

// uncheckedKey is the context key of the routes that could not be searched for a request's transaction.
type uncheckedKey struct{}

func uncheckedIn(ctx context.Context) []string {
	names, _ := ctx.Value(uncheckedKey{}).([]string)
	return names
}

// locate returns the first server whose index has a transaction. Failing that it returns the first of all, and the other routes
// that may have the transaction all the same.
func (rs *routeSet) locate(ctx context.Context, tx common.Hash) (_ *server, unchecked []string) {
	servers := rs.served()
	first := servers[0]
	if has, _ := first.has(ctx, tx); has {
		return first, nil
	}
	has, isChecked := make([]bool, len(servers)), make([]bool, len(servers))
	isChecked[0] = true // It answers for itself.
	var asking sync.WaitGroup
	for i, s := range servers[1:] {
		asking.Go(func() {
			found, err := s.has(ctx, tx)
			has[i+1], isChecked[i+1] = found, err == nil && s.behind() == nil
		})
	}
	asking.Wait()
	if i := slices.Index(has, true); i > 0 {
		return servers[i], nil
	}
	return first, slices.DeleteFunc(rs.network.Names(), func(name string) bool {
		i := slices.Index(servers, rs.servers[name])
		return i >= 0 && isChecked[i]
	})
}

func (s *server) has(ctx context.Context, tx common.Hash) (has bool, err error) {
	err = s.readBriefly(ctx, func(snapshot *index.Snapshot) (err error) {
		has, err = snapshot.HasTx(tx)
		return err
	})
	return has, err
}

// visit implements index.Visit.
func (rs *routeSet) visit(ctx context.Context, route string, look func(*index.Snapshot) error) error {
	switch {
	case rs.unopened[route] != nil:
		return rs.unopened[route]
	case rs.servers[route] == nil:
		return index.ErrUnserved
	}
	return rs.servers[route].readBriefly(ctx, look)
}

// readBriefly is read for another route's sake. It gives up unless it can begin within neighbourWait.
func (s *server) readBriefly(ctx context.Context, look func(*index.Snapshot) error) error {
	waiting, cancel := context.WithTimeout(ctx, s.neighbourWait)
	defer cancel()
	if s.neighbourReads.take(waiting) != nil {
		return behindError(errBusy)
	}
	defer func() { <-s.neighbourReads }()
	return s.read(ctx, look)
}

// Routes lists the routes of a network.
type Routes struct {
	Home   string  `json:"home" example:"ethereum" doc:"The name of the ledger on which the dollars are locked."`
	Routes []Route `json:"routes" nullable:"false" doc:"In the network's order. The first is meant wherever no route is named."`
}

// Route is one bridge from the home ledger.
type Route struct {
	Name     string    `json:"name" example:"cedar" doc:"That of its destination ledger."`
	Path     string    `json:"path" example:"/routes/cedar" doc:"Every operation is served for this route under it."`
	Served   bool      `json:"served" doc:"This replica serves it."`
	Behind   bool      `json:"behind" doc:"This replica cannot answer for it now."`
	Health   *Health   `json:"health,omitempty" doc:"As in its getStatus. Absent unless it is served."`
	Ashgrove Contracts `json:"ashgrove" doc:"Its contracts on the home ledger."`
	Brindle  Contracts `json:"brindle" doc:"Its contracts on its destination."`
}

// Contracts is what a route's deployment file says of one ledger.
type Contracts struct {
	protocol.End
	RPC []string `json:"rpc,omitempty" nullable:"false" doc:"Public nodes that a wallet may use."`
}

func (s *server) listRoutes() Routes {
	list := Routes{Home: s.route.Home}
	for _, route := range s.routes.network {
		shown := Route{Name: route.Name, Path: route.Prefix(), Behind: true, Ashgrove: Contracts{route.Ashgrove, s.config.Ashgrove.PublicURLs}, Brindle: Contracts{End: route.Brindle}}
		shown.Ashgrove.Name, shown.Brindle.Name = route.Deployment.Name(protocol.Ashgrove), route.Deployment.Name(protocol.Brindle)
		if own := s.routes.servers[route.Name]; own != nil {
			shown.Served, shown.Behind, shown.Brindle.RPC = true, own.behind() != nil, own.config.Brindle.PublicURLs
			shown.Health = new(worse(own.conditions(protocol.Deposits).health(), own.conditions(protocol.Payouts).health()))
		}
		list.Routes = append(list.Routes, shown)
	}
	return list
}
