package dispatch_test

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/services/gateway/store"
)

// startIdle starts a replica that competes for some routes' leases, and sends nothing. It returns what counts its leases, and what stops it.
func (w *world) startIdle(name string, routes []*store.Store) (leads func() int, stop func()) {
	ctx, cancel := context.WithCancel(w.Context())
	var spread dispatch.Spread
	var running sync.WaitGroup
	var all []*dispatch.Dispatcher
	for i, db := range routes {
		nodes, _ := w.Connect()
		nodes.Route.Name = fmt.Sprint("route-", i)
		d := dispatch.New(dispatch.Options{
			Store: db, Client: nodes, Replica: name, Spread: &spread, Log: slog.New(slog.DiscardHandler),
			Carriers: func(context.Context, *store.Term) ([]dispatch.Carrier, error) { return nil, nil },
		})
		all = append(all, d)
		running.Go(func() { defer nodes.Close(); d.Run(ctx) })
	}
	stop = func() { cancel(); running.Wait() }
	w.Cleanup(stop)
	return func() int {
		return len(slices.DeleteFunc(slices.Clone(all), func(d *dispatch.Dispatcher) bool { return !d.IsLeader() }))
	}, stop
}

func TestTheRoutesLeasesSpreadOverTheReplicasAndThenStay(t *testing.T) {
	inWorld(t, func(w *world) {
		var routes []*store.Store
		for range 3 {
			db := must.Get(store.Open(w.Context(), filepath.Join(w.TempDir(), "gateway.db"), w.Deployment, company.Address()))
			w.Cleanup(db.Close)
			routes = append(routes, db)
		}
		a, stopA := w.startIdle("a", routes)
		if time.Sleep(5 * time.Second); a() != 3 {
			w.Fatalf("alone, it leads %d routes", a())
		}
		b, _ := w.startIdle("b", routes)
		c, _ := w.startIdle("c", routes)
		time.Sleep(70 * time.Second)
		for range 140 {
			if time.Sleep(250 * time.Millisecond); a() != 1 || b() != 1 || c() != 1 {
				w.Fatalf("they lead %d, %d and %d routes", a(), b(), c())
			}
		}
		stopA()
		if time.Sleep(2 * time.Second); b()+c() != 3 {
			w.Errorf("the others lead %d and %d routes", b(), c())
		}
	})
}
