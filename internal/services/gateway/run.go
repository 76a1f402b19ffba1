package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/services/gateway/intake"
	"trestle.example/trestle/internal/services/gateway/statement"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

const (
	retryEvery = time.Second
	// The heap is small and requests make much garbage, so with the default setting the collector would take a fifth of the CPU.
	gcPercent   = 400
	memoryLimit = 384 << 20
)

// Surroundings are all that a replica reaches outside its process. Run opens the real ones, and the simulation brings its own.
type Surroundings struct {
	Deployment      protocol.Deployment
	Key, SponsorKey client.Key
	Bridge          *sending.Client
	BookLedgers     [len(protocol.Sides)]statement.Ledger
	OpenStore       func(context.Context) (*store.Store, error)
	Screen          dispatch.Screener // or nil
	Log             *slog.Logger
	Metrics         *prometheus.Registry
}

// Replica is one process of a gateway. It serves the HTTP API, which answers 503 until Work has started it.
type Replica struct {
	Surroundings
	config Config

	// handler is nil until the database is open and has been compared with the ledgers.
	handler atomic.Pointer[http.Handler]
	// These say why the database cannot be used, why it takes no payments, and why the ledgers cannot be read.
	database, writes, ledgers lastError
}

// NewReplica starts nothing.
func NewReplica(config Config, around Surroundings) *Replica {
	r := &Replica{Surroundings: around, config: config}
	_ = r.database.set(errors.New("it has yet to open its database, and compare that with the ledgers"))
	return r
}

// Ready returns why /readyz fails, or nil.
func (r *Replica) Ready() error {
	return errors.Join(r.database.get(), r.writes.get(), r.ledgers.get())
}

// Run serves until ctx ends. It waits for a database or nodes that are down, since hosts restart in any order.
func Run(ctx context.Context, config Config) error {
	daemon.TuneCollector(gcPercent, memoryLimit)
	svc, err := daemon.Open("gateway", config.Ops, config.Deployment, config.Key)
	if err != nil {
		return err
	}
	if location := config.Location(); !database.IsPostgres(location) {
		lock, err := lockFile(location)
		if err != nil {
			return err
		}
		defer lock.Close()
	}
	around := Surroundings{Deployment: svc.Deployment, Key: svc.Key, SponsorKey: svc.Key, Log: svc.Log, Metrics: svc.Metrics}
	around.OpenStore = func(ctx context.Context) (*store.Store, error) {
		return store.Open(ctx, config.Location(), svc.Deployment, svc.Key.Address())
	}
	if config.SponsorKey != (keys.Config{}) {
		if around.SponsorKey, err = keys.Open(config.SponsorKey); err != nil {
			return fmt.Errorf("[sponsor_key]: %w", err)
		}
	}
	if around.Screen, err = config.Screening.Open(); err != nil {
		return err
	}
	if around.Bridge, err = sending.Open(config.Client(svc.Deployment)); err != nil {
		return err
	}
	defer around.Bridge.Close()
	for side, ledger := range []client.NodeConfig{config.Ashgrove, config.Brindle} {
		end := svc.Deployment.End(protocol.Side(side))
		nodes := ethrpc.DialQuorum(end.ChainID, ledger.URLs...)
		defer nodes.Close()
		around.BookLedgers[side] = statement.NewLedger(nodes, end.Token)
	}

	r := NewReplica(config, around)
	svc.Try(r.Work)
	svc.Serve(config.Listen, config.TLS, r)
	return svc.Run(ctx, r.Ready)
}

func (r *Replica) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if handler := r.handler.Load(); handler != nil {
		(*handler).ServeHTTP(w, request)
	} else {
		intake.Starting(w)
	}
}

// await repeats a step of the start until it succeeds or ctx ends. It returns only the one error that waiting cannot cure.
func (r *Replica) await(ctx context.Context, incurable error, step func(context.Context) error) (err error) {
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	service.Loop(waiting, r.Log, nil, retryEvery, func(context.Context) error {
		failure := step(ctx)
		if failure != nil && !errors.Is(failure, incurable) {
			return r.database.set(failure)
		}
		err = failure
		stop()
		return nil
	})
	return err
}

// openStore returns neither a store nor an error if ctx ends first.
func (r *Replica) openStore(ctx context.Context) (db *store.Store, err error) {
	err = r.await(ctx, store.ErrForeign, func(ctx context.Context) (err error) {
		db, err = r.OpenStore(ctx)
		return err
	})
	return db, err
}

// lastError is the outcome of a loop's latest step.
type lastError struct{ atomic.Pointer[error] }

func (l *lastError) set(err error) error {
	l.Store(&err)
	return err
}

func (l *lastError) get() error {
	if err := l.Load(); err != nil {
		return *err
	}
	return nil
}
