package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

// Route is the part of a service that works for one route. Its logs and metrics have the label "route".
type Route struct {
	protocol.Route
	*Tasks
	Log     *slog.Logger
	Metrics prometheus.Registerer
	// Ready says why the route is not being served, or returns nil. Set it before Run.
	Ready func() error
	// Trouble is Ready for a fault that no other replica would spare a caller. It shows in /readyz/ROUTE, and never in /readyz.
	Trouble func() error
}

// Route adds a route to those that the service serves.
func (s *Service) Route(route protocol.Route) *Route {
	r := &Route{
		Route: route, Tasks: &s.Tasks, Log: s.Log.With("route", route.Name), Ready: func() error { return nil }, Trouble: func() error { return nil },
		Metrics: prometheus.WrapRegistererWith(prometheus.Labels{"route": route.Name}, s.Metrics),
	}
	promauto.With(r.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "trestle_route_ready", Help: "1 while /readyz/ROUTE answers 200."},
		func() float64 { return service.Indicator(r.fault() == nil) })
	s.routes = append(s.routes, r)
	return r
}

func (r *Route) fault() error { return cmp.Or(r.Ready(), r.Trouble()) }

// DialQuorum connects to one ledger's nodes. While the service runs, it follows their heads and calls onHead for each new one.
func (r *Route) DialQuorum(side protocol.Side, onHead func(), urls ...string) *ethrpc.Quorum {
	nodes := ethrpc.DialQuorum(r.End(side).ChainID, urls...)
	r.Go(func(ctx context.Context) { nodes.Watch(ctx, onHead) })
	return nodes
}

// Mount serves a route's handler under its prefix, and also at the root if it is the first route.
func (r *Route) Mount(mux *http.ServeMux, handler http.Handler) {
	mux.Handle(r.Prefix()+"/", http.StripPrefix(r.Prefix(), handler))
	if r.IsFirst {
		mux.Handle("/", handler)
	}
}

// anyReady returns nil while some route is ready, so that one broken route takes no replica out of a load balancer.
func (s *Service) anyReady() error {
	var reasons []error
	for _, route := range s.routes {
		err := route.Ready()
		if err == nil || len(s.routes) == 1 {
			return err
		}
		reasons = append(reasons, fmt.Errorf("%s: %w", route.Name, err))
	}
	return errors.Join(reasons...)
}
