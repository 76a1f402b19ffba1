package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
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

// replica is one process of a gateway.
type replica struct {
	*daemon.Service
	config      Config
	bridge      *client.Client
	sponsorKey  client.Key
	bookLedgers [len(protocol.Sides)]statement.Ledger

	// handler is nil until the database is open and has been compared with the ledgers.
	handler atomic.Pointer[http.Handler]
	// These say why the database cannot be used, why it takes no payments, and why the ledgers cannot be read.
	database, writes, ledgers lastError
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
	r := &replica{Service: svc, config: config, sponsorKey: svc.Key}
	if config.SponsorKey != (keys.Config{}) {
		if r.sponsorKey, err = keys.Open(config.SponsorKey); err != nil {
			return fmt.Errorf("[sponsor_key]: %w", err)
		}
	}
	if r.bridge, err = client.Open(config.Client(svc.Deployment)); err != nil {
		return err
	}
	defer r.bridge.Close()
	for side, ledger := range []client.NodeConfig{config.Ashgrove, config.Brindle} {
		end := svc.Deployment.End(protocol.Side(side))
		nodes := ethrpc.DialQuorum(end.ChainID, ledger.URLs...)
		defer nodes.Close()
		r.bookLedgers[side] = statement.NewLedger(nodes, end.Token)
	}

	_ = r.database.set(errors.New("it has yet to open its database, and compare that with the ledgers"))
	svc.Try(r.work)
	svc.Serve(config.Listen, config.TLS, r)
	return svc.Run(ctx, func() error { return errors.Join(r.database.get(), r.writes.get(), r.ledgers.get()) })
}

func (r *replica) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if handler := r.handler.Load(); handler != nil {
		(*handler).ServeHTTP(w, request)
	} else {
		intake.Starting(w)
	}
}

// await repeats a step of the start until it succeeds or ctx ends. It returns only the one error that waiting cannot cure.
func (r *replica) await(ctx context.Context, incurable error, step func(context.Context) error) (err error) {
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
func (r *replica) openStore(ctx context.Context) (db *store.Store, err error) {
	err = r.await(ctx, store.ErrForeign, func(ctx context.Context) (err error) {
		db, err = store.Open(ctx, r.config.Location(), r.Deployment, r.Key.Address())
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
