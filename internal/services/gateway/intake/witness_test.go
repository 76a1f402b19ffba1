package intake

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

func TestACancellationIsConfirmedOnlyOnceALaterLinkHasRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := APIKey{Name: "caller"}
		ctx := t.Context()
		db := must.Get(store.Open(ctx, t.TempDir()+"/gateway.db", protocol.Deployment{}, common.Address{1}))
		defer db.Close()
		db.RequireWitness()
		var ran reading.ChainEnd
		route := routeOn(db, protocol.OnlyRoute(protocol.Deployment{}), common.Address{1})
		route.Verify = func(ctx context.Context) error {
			return db.ExpectLink(ctx, store.Witness, ran, "it is old", func() reading.Link { return reading.Link{} })
		}
		must.NoError(t, route.Refresh(ctx))
		s := New(Options{DB: db.DB, Network: protocol.Network{route.Route}, Routes: []*Route{route}, APIKeys: []APIKey{caller}})
		ctx = withCaller(ctx, &Caller{APIKey: caller, server: s})
		term := must.Get(db.Lease(ctx, "leader", time.Hour))
		for queue, request := range map[store.Queue]payments.Request{store.Deposits: {Amount: 1}, store.SponsoredBurns: {Order: new(client.Authorization)}} {
			id := must.Get(db.Accept(ctx, []store.Submission{{Payment: store.Payment{Key: queue.String(), Queue: queue, Request: request}}}))[0].Payment.ID
			cancel := func() error {
				ctx, stop := context.WithTimeout(ctx, time.Second)
				defer stop()
				_, err := s.cancel(ctx, &idInput{id})
				return err
			}
			_ = cancel()
			link := reading.NewLink(ran.Hash)
			must.Get(term.Seal(ctx, []store.Batch{{Queue: store.Instant, Link: link}}, nil))
			if err := cancel(); err == nil || s.explain(err).Status != http.StatusServiceUnavailable {
				t.Errorf("before the link has run, cancelling one of the %s gives %v", queue, err)
			}
			ran = reading.ChainEnd{Hash: link.Hash(), Block: 1}
			must.NoError(t, db.ReleaseEnds(ctx, reading.ChainEnds{Final: [...]reading.ChainEnd{ran, ran, ran}}))
			must.NoError(t, cancel())
		}
	})
}

func TestNoPaymentIsTakenLongAfterTheLastLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		db := must.Get(store.Open(ctx, t.TempDir()+"/gateway.db", protocol.Deployment{}, common.Address{1}))
		defer db.Close()
		db.RequireWitness()
		s := &Route{Store: db}
		isRefusedAfter := func(wait time.Duration) bool {
			time.Sleep(wait)
			must.NoError(t, s.Refresh(ctx))
			return s.checkWitnessed() != nil
		}
		must.Get(db.Accept(ctx, []store.Submission{{Payment: store.Payment{Key: "first", Queue: store.Instant}}}))
		if isRefusedAfter(time.Minute) || !isRefusedAfter(2*time.Minute) {
			t.Error("it does not stop after two minutes")
		}
		term := must.Get(db.Lease(ctx, "leader", time.Hour))
		must.Get(term.Seal(ctx, []store.Batch{{Queue: store.Instant, Link: reading.NewLink(reading.LinkHash{})}}, nil))
		if isRefusedAfter(0) {
			t.Error("it does not go on after a link")
		}
	})
}
