package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/services/gateway/intake"
	"trestle.example/trestle/internal/services/gateway/sponsor"
	"trestle.example/trestle/internal/services/gateway/statement"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/services/gateway/treasury"
	"trestle.example/trestle/protocol"
)

const (
	retryEvery    = time.Second
	backlogEvery  = 250 * time.Millisecond
	balancesEvery = 2 * time.Second
	pruneEvery    = 10 * time.Second
)

// Worker is one route's part of a Replica. It has its own nodes, lease and tasks, so no other route waits for its ledgers.
type Worker struct {
	OpenRoute
	BookLedgers [len(protocol.Sides)]statement.Ledger
	Log         *slog.Logger
	Metrics     prometheus.Registerer

	store atomic.Pointer[store.Store] // nil until it is open
	// These say why the database cannot be used, why it takes no payments, and why the ledgers cannot be read.
	database, writes, ledgers lastError
	standstills               [len(store.Queues)]lastError
}

// Ready returns why the route's /readyz fails, or nil.
func (w *Worker) Ready() error {
	writes := w.writes.get()
	if db := w.store.Load(); db != nil {
		writes = cmp.Or(db.Fault(), writes)
	}
	return errors.Join(w.database.get(), writes, w.ledgers.get())
}

// Standstill returns why some of the route's queues stand still, or nil.
func (w *Worker) Standstill() (all error) {
	for i := range w.standstills {
		all = errors.Join(all, w.standstills[i].get())
	}
	return all
}

// prepare returns what the API needs of the route, and the tasks that do its work.
func (w *Worker) prepare(r *Replica, replicaName string, db *store.Store) (*intake.Route, []task) {
	db.RequireWitness()
	w.store.Store(db)
	_ = w.database.set(fmt.Errorf("it has yet to compare its database with a new block of %s", w.Deployment.Name(store.Witness)))
	payer := treasury.New(treasury.Config{Client: w.Bridge, Key: w.Key, Store: db, Float: w.Float, Log: w.Log, Registry: w.Metrics})
	books := &statement.Books{Store: db, Accounts: slices.Compact([]common.Address{w.Key.Address(), w.SponsorKey.Address()}), Ledgers: w.BookLedgers, Deployment: w.Deployment}
	var route *intake.Route
	dispatcher := dispatch.New(dispatch.Options{
		Store: db, Client: w.Bridge, Replica: replicaName, Spread: &r.spread, IsAlone: !database.IsPostgres(r.config.Location()),
		Screen: r.Screen, Followed: books.Keep, Log: w.Log, Registry: w.Metrics,
		Carriers: func(term context.Context, _ *store.Term) ([]dispatch.Carrier, error) {
			room := new(sending.SharedRoom)
			carriers, err := payer.Carriers(term, room)
			for _, direction := range protocol.Directions {
				carrier := sponsor.New(w.Bridge, db, w.SponsorKey, direction, room, w.Log)
				carrier.CountAgain = func(ctx context.Context, orders []store.Payment) (map[int64]error, error) {
					return r.server.CountAgain(ctx, route, orders)
				}
				carriers = append(carriers, carrier)
			}
			return carriers, err
		},
	})

	own := w.newAccount("treasury", w.Key)
	own.sawBlocks = func(ashgrove, brindle time.Time) {
		db.SetLedgerTime(slices.MaxFunc([]time.Time{ashgrove, brindle}, time.Time.Compare))
		db.ConfirmClock(ashgrove, brindle)
	}
	route = &intake.Route{
		Route: w.Route, Store: db, Books: books, Treasury: own.address, Sponsor: w.SponsorKey.Address(), Float: w.Float, Fees: w.Fees,
		Verify: payer.Check, CheckUnpaid: payer.CheckUnpaid, Balances: own.describe,
		LastHead: func(side protocol.Side) ethrpc.Header { return w.Bridge.Ledgers[side].LastHead() },
	}
	w.exportBacklog(route)
	tasks := []task{
		payer.Watch,
		func(ctx context.Context) {
			payer.CatchUp(ctx, time.Now())
			together(ctx, dispatcher.Run, func(ctx context.Context) { w.serve(ctx, route) })
		},
		w.every(backlogEvery, "health", func(ctx context.Context) error { return w.writes.set(db.Check(ctx)) }),
		w.every(backlogEvery, "indexes", func(ctx context.Context) error {
			if leader := route.Backlog().Leader; leader != "" && leader != replicaName { // It would only wait for the leader's merges.
				return nil
			}
			return db.MergeIndexes(ctx)
		}),
		w.every(balancesEvery, "balances", func(ctx context.Context) error { return w.ledgers.set(own.refresh(ctx)) }),
		w.every(pruneEvery, "pruning", func(ctx context.Context) error {
			if own.describe() == nil { // The store has no ledger's time yet.
				return nil
			}
			retention := r.config.Retention.Duration
			return errors.Join(db.Prune(ctx, retention), db.PruneBooks(ctx, max(r.config.StatementRetention.Duration, retention)))
		}),
	}
	if w.SponsorKey.Address() != own.address {
		tasks = append(tasks, w.every(balancesEvery, "balances", w.newAccount("sponsor", w.SponsorKey).refresh))
	}
	return route, tasks
}

// serve lets the route's requests through once the database has been compared with its ledgers, and keeps its backlog current.
func (w *Worker) serve(ctx context.Context, route *intake.Route) {
	err := await(ctx, w.Log, store.ErrStale, func() error {
		if err := cmp.Or(treasury.CheckHome(ctx, w.Bridge, route.Store.DB), route.Verify(ctx)); err != nil {
			return w.database.set(err)
		}
		return nil
	})
	if err != nil {
		w.Log.Error("sending nothing", "error", err)
	}
	var moving progress
	w.every(backlogEvery, "backlog", func(ctx context.Context) error {
		if err := route.Refresh(ctx); err != nil {
			return w.database.set(err)
		}
		backlog, now := route.Backlog(), time.Now()
		for _, queue := range store.Queues {
			_ = w.standstills[queue].set(moving.standstill(queue, backlog.Queues[queue], now))
		}
		return cmp.Or(w.database.set(cmp.Or(route.Stale(), moving.check(backlog, now))), w.Standstill())
	})(ctx)
}

// task runs until its context ends.
type task = func(context.Context)

func (w *Worker) every(interval time.Duration, name string, step func(context.Context) error) task {
	return func(ctx context.Context) { service.Loop(ctx, w.Log.With("task", name), nil, interval, step) }
}

func together(ctx context.Context, tasks ...task) {
	var running sync.WaitGroup
	for _, run := range tasks {
		running.Go(func() { run(ctx) })
	}
	running.Wait()
}

// await repeats a step of the start until it succeeds or ctx ends. It returns only the one error that waiting cannot cure.
func await(ctx context.Context, log *slog.Logger, incurable error, step func() error) (err error) {
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	service.Loop(waiting, log, nil, retryEvery, func(context.Context) error {
		failure := step()
		if failure != nil && !errors.Is(failure, incurable) {
			return failure
		}
		err = failure
		stop()
		return nil
	})
	return err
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
