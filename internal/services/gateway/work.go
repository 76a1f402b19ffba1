package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/services/gateway/intake"
	"trestle.example/trestle/internal/services/gateway/notify"
	"trestle.example/trestle/internal/services/gateway/sponsor"
	"trestle.example/trestle/internal/services/gateway/statement"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/services/gateway/treasury"
	"trestle.example/trestle/protocol"
)

const (
	backlogEvery  = 250 * time.Millisecond
	balancesEvery = 2 * time.Second
	pruneEvery    = 10 * time.Second
)

// task runs until its context ends.
type task = func(context.Context)

// Work runs everything that needs the database, until ctx ends.
func (r *Replica) Work(ctx context.Context) error {
	db, err := r.openStore(ctx)
	if db == nil {
		return err
	}
	defer db.Close()
	db.RequireWitness()
	_ = r.database.set(errors.New("it has yet to compare its database with a new block of Brindle"))
	tasks, err := r.tasks(db)
	if err != nil {
		return err
	}
	together(ctx, tasks...)
	return nil
}

func together(ctx context.Context, tasks ...task) {
	var running sync.WaitGroup
	for _, run := range tasks {
		running.Go(func() { run(ctx) })
	}
	running.Wait()
}

func (r *Replica) tasks(db *store.Store) ([]task, error) {
	host, _ := os.Hostname() // The name is only shown to operators.
	name := fmt.Sprintf("%s (%s)", host, r.config.Listen)
	notifier, err := notify.New(db.DB, r.config.Webhooks, name, r.Log, r.Metrics)
	if err != nil {
		return nil, err
	}
	payer := treasury.New(treasury.Config{Client: r.Bridge, Key: r.Key, Store: db, Float: r.config.Float, Log: r.Log, Registry: r.Metrics})
	books := &statement.Books{Store: db, Accounts: slices.Compact([]common.Address{r.Key.Address(), r.SponsorKey.Address()}), Ledgers: r.BookLedgers}
	dispatcher := dispatch.New(dispatch.Options{
		Store: db, Client: r.Bridge, Replica: name, IsAlone: !database.IsPostgres(r.config.Location()),
		Screen: r.Screen, Followed: books.Keep, Log: r.Log, Registry: r.Metrics,
		Carriers: func(term context.Context, _ *store.Term) ([]dispatch.Carrier, error) {
			room := new(sending.SharedRoom)
			carriers, err := payer.Carriers(term, room)
			for _, direction := range protocol.Directions {
				carriers = append(carriers, sponsor.New(r.Bridge, db, r.SponsorKey, direction, room, r.Log))
			}
			return carriers, err
		},
	})

	own := r.newAccount("treasury", r.Key)
	own.sawBlock = db.SetLedgerTime
	route := &intake.Route{
		Route: protocol.OnlyRoute(r.Deployment), Store: db, Books: books, Treasury: own.address, Float: r.config.Float,
		Verify: payer.Check, CheckUnpaid: payer.CheckUnpaid, Balances: own.describe,
	}
	server := intake.New(intake.Options{
		DB: db.DB, Network: protocol.Network{route.Route}, Routes: []*intake.Route{route}, APIKeys: r.config.APIKeys, Public: r.config.PublicOrders,
		Retention: r.config.Retention.Duration, MaxQueue: r.config.MaxQueue.Duration, SendRate: r.config.SendRate, Log: r.Log, Registry: r.Metrics,
	})
	r.exportBacklog(route)
	tasks := []task{
		payer.Watch, notifier.Run,
		func(ctx context.Context) {
			payer.CatchUp(ctx, time.Now())
			together(ctx, dispatcher.Run, func(ctx context.Context) { r.serve(ctx, server, route) })
		},
		r.every(backlogEvery, "health", func(ctx context.Context) error { return r.writes.set(db.Check(ctx)) }),
		r.every(balancesEvery, "balances", func(ctx context.Context) error { return r.ledgers.set(own.refresh(ctx)) }),
		r.every(pruneEvery, "pruning", func(ctx context.Context) error {
			if own.describe() == nil { // The store has no ledger's time yet.
				return nil
			}
			retention := r.config.Retention.Duration
			return errors.Join(db.Prune(ctx, retention), db.PruneBooks(ctx, max(r.config.StatementRetention.Duration, retention)))
		}),
	}
	if r.SponsorKey.Address() != own.address {
		tasks = append(tasks, r.every(balancesEvery, "balances", r.newAccount("sponsor", r.SponsorKey).refresh))
	}
	return tasks, nil
}

// serve lets requests through to a server once its database has been compared with the ledgers, and keeps the server current.
func (r *Replica) serve(ctx context.Context, server *intake.Server, route *intake.Route) {
	if err := r.await(ctx, store.ErrStale, route.Verify); err != nil {
		r.Log.Error("sending nothing", "error", err)
	}
	handler := server.Handler()
	var sending progress
	r.every(backlogEvery, "backlog", func(ctx context.Context) error {
		if err := route.Refresh(ctx); err != nil {
			return r.database.set(err)
		}
		r.handler.Store(&handler)
		return r.database.set(cmp.Or(route.Stale(), sending.check(route.Backlog(), time.Now())))
	})(ctx)
}

func (r *Replica) every(interval time.Duration, name string, step func(context.Context) error) task {
	return func(ctx context.Context) { service.Loop(ctx, r.Log.With("task", name), nil, interval, step) }
}
