package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"runtime"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/services/gateway/intake"
	"trestle.example/trestle/internal/services/gateway/notify"
	"trestle.example/trestle/internal/services/gateway/statement"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// Surroundings are all that a replica reaches outside its process. Run opens the real ones, and the simulation brings its own.
type Surroundings struct {
	Network protocol.Network
	Routes  []*Worker
	// OpenStore opens the database, and returns its part for the first of the Routes.
	OpenStore func(context.Context) (*store.Store, error)
	Screen    dispatch.Screener // or nil
	Log       *slog.Logger
	Metrics   prometheus.Registerer
}

// Replica is one process of a gateway. It serves the HTTP API, which answers 503 for each route until Work has started that.
type Replica struct {
	Surroundings
	config Config
	spread dispatch.Spread
	// handler is nil until the database is open.
	handler atomic.Pointer[http.Handler]
	server  *intake.Server // It is set before any task starts.
}

// NewReplica starts nothing.
func NewReplica(config Config, around Surroundings) *Replica {
	for _, w := range around.Routes {
		_ = w.database.set(errors.New("it has yet to open its database, and compare that with the ledgers"))
	}
	return &Replica{Surroundings: around, config: config}
}

// Run serves until ctx ends. It waits for a database or nodes that are down, since hosts restart in any order.
func Run(ctx context.Context, config Config) error {
	defer runtime.KeepAlive(daemon.Ballast())
	network, routes, err := config.Open("", nil)
	if err != nil {
		return err
	}
	svc := daemon.New("gateway", config.Ops)
	around := Surroundings{Network: network, Log: svc.Log, Metrics: svc.Metrics, OpenStore: func(ctx context.Context) (*store.Store, error) {
		open := store.OpenReplicated
		if config.OneDisk {
			open = store.OpenRoute
		}
		return open(ctx, config.Location(), routes[0].Route, routes[0].Key.Address())
	}}
	for _, route := range routes {
		defer route.Bridge.Close()
		part := svc.Route(route.Route)
		w := &Worker{OpenRoute: route, Log: part.Log, Metrics: part.Metrics}
		for side, ledger := range []client.NodeConfig{config.Ashgrove, route.Bridge.Config().Brindle} {
			end := route.End(protocol.Side(side))
			nodes := ethrpc.DialQuorum(end.ChainID, ledger.URLs...)
			defer nodes.Close()
			w.BookLedgers[side] = statement.NewLedger(nodes, end.Token)
		}
		part.Ready, part.Trouble, around.Routes = w.Ready, w.Standstill, append(around.Routes, w)
	}
	if around.Screen, err = config.Screening.Open(); err != nil {
		return err
	}
	if location := config.Location(); !database.IsPostgres(location) {
		lock, err := lockFile(location)
		if err != nil {
			return err
		}
		defer lock.Close()
	}

	r := NewReplica(config, around)
	svc.Try(r.Work)
	svc.Serve(config.Listen, config.TLS, r)
	return svc.Run(ctx, nil)
}

func (r *Replica) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if handler := r.handler.Load(); handler != nil {
		(*handler).ServeHTTP(w, request)
	} else {
		intake.Starting(w)
	}
}

// Work runs everything that needs the database, until ctx ends.
func (r *Replica) Work(ctx context.Context) error {
	var stores []*store.Store
	err := await(ctx, r.Log, store.ErrForeign, func() (err error) {
		if stores, err = r.openStores(ctx); err != nil {
			for _, w := range r.Routes {
				_ = w.database.set(err)
			}
		}
		return err
	})
	if stores == nil {
		return err
	}
	db := stores[0].DB
	defer db.Close()

	host, _ := os.Hostname() // The name is only shown to operators.
	name := fmt.Sprintf("%s (%s)", host, r.config.Listen)
	notifier, err := notify.New(db, r.config.Webhooks, name, r.Log, r.Metrics)
	if err != nil {
		return err
	}
	tasks, routes := []task{notifier.Run, watchStandbys(db, r.Metrics)}, make([]*intake.Route, len(r.Routes))
	for i, w := range r.Routes {
		var own []task
		routes[i], own = w.prepare(r, name, stores[i])
		tasks = append(tasks, own...)
	}
	r.server = intake.New(intake.Options{
		DB: db, Network: r.Network, Routes: routes, APIKeys: r.config.APIKeys, Webhooks: r.config.shownWebhooks(), Public: r.config.PublicOrders,
		Retention: r.config.Retention.Duration, MaxQueue: r.config.MaxQueue.Duration, SendRate: r.config.SendRate, Log: r.Log, Registry: r.Metrics,
	})
	r.handler.Store(new(r.server.Handler()))
	together(ctx, tasks...)
	return nil
}

func (r *Replica) openStores(ctx context.Context) ([]*store.Store, error) {
	first, err := r.OpenStore(ctx)
	if err != nil {
		return nil, err
	}
	stores := []*store.Store{first}
	for _, w := range r.Routes[1:] {
		next, err := first.Route(ctx, w.Route, w.Key.Address())
		if err != nil {
			first.Close()
			return nil, fmt.Errorf("the route %s: %w", w.Name, err)
		}
		stores = append(stores, next)
	}
	switch wasStopped, err := first.Reinstate(ctx); {
	case wasStopped && errors.Is(err, store.ErrForeign):
		r.Log.Error("the database stays out of service", "error", err)
	case err != nil:
		first.Close()
		return nil, fmt.Errorf("check a database that has been called corrupt: %w", err)
	case wasStopped:
		r.Log.Warn("the database had been called corrupt, and goes back into service since it has proved whole")
	}
	return stores, nil
}
