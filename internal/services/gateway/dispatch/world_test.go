package dispatch_test

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/sponsor"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/services/gateway/treasury"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const dollar = protocol.Unit

var (
	company, alice, bob, carol = evmtest.Key("company"), evmtest.Key("alice"), evmtest.Key("bob"), evmtest.Key("carol")
	shop, suspect              = common.Address{7}, common.Address{8}
)

// world is a bridge and a gateway's database.
type world struct {
	*testing.T
	*gatewaytest.Ledgers
	file          string
	db            *store.Store
	screen        dispatch.Screener
	accepted      int
	lacksTreasury bool
	sponsorKey    keys.Key // or nil for the company's
}

func inWorld(t *testing.T, test func(*world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, Ledgers: gatewaytest.Run(t, evmtest.Addresses(company, alice, bob, carol)...), file: filepath.Join(t.TempDir(), "gateway.db")}
		w.db = w.open()
		t.Cleanup(w.db.Close)
		test(w)
	})
}

func (w *world) open() *store.Store {
	return must.Get(store.Open(w.Context(), w.file, w.Deployment, company.Address()))
}

// replica is a running Dispatcher with its own connections.
type replica struct {
	*dispatch.Dispatcher
	*gatewaytest.Link
	kill func() // It leaves the lease to run out.
}

func (w *world) start(name string) *replica {
	c, link := w.Connect()
	db, log := w.open(), slog.New(slog.NewTextHandler(w.Output(), nil)).With("replica", name)
	own := treasury.New(treasury.Config{Client: c, Key: company, Store: db, Log: log, Registry: prometheus.NewRegistry()})
	payer := w.sponsorKey
	if payer == nil {
		payer = company
	}
	d := dispatch.New(dispatch.Options{
		Store: db, Client: c, Replica: name, Screen: w.screen, Log: log,
		Carriers: func(ctx context.Context, _ *store.Term) (carriers []dispatch.Carrier, err error) {
			room := new(sending.SharedRoom)
			if !w.lacksTreasury {
				carriers, err = own.Carriers(ctx, room)
			}
			return append(carriers, sponsor.New(c, db, payer, protocol.Deposits, room, log), sponsor.New(c, db, payer, protocol.Payouts, room, log)), err
		},
	})
	ctx, stop := context.WithCancel(w.Context())
	var running sync.WaitGroup
	if !w.lacksTreasury {
		running.Go(func() { own.Watch(ctx) })
	}
	running.Go(func() { d.Run(ctx) })
	kill := sync.OnceFunc(func() {
		synctest.Wait()
		db.Close()
		stop()
		running.Wait()
		c.Close()
	})
	w.Cleanup(kill)
	return &replica{d, link, kill}
}

func (w *world) signed(key keys.Key, order client.Order, validFor time.Duration) payments.Request {
	a := client.Authorization{
		Order: order, From: key.Address(), ValidBefore: uint64(time.Now().Add(validFor).Unix()), Bridge: w.Deployment.End(order.Direction.Source()).Bridge,
	}
	a.Signature = evmtest.Sign(a.Digest(w.Deployment), key)
	return payments.Request{Direction: order.Direction, Order: &a}
}

// burn is an order in a customer's window, whose amount shows its number.
func (w *world) burn(key keys.Key, number uint64) payments.Request {
	return w.signed(key, client.NumberedBurn(shop, dollar+protocol.Amount(number), transfer.WindowSeries, number), time.Hour)
}

func (w *world) burns(key keys.Key, first, last uint64) (requests []payments.Request) {
	for number := first; number <= last; number++ {
		requests = append(requests, w.burn(key, number))
	}
	return requests
}

func queueOf(r payments.Request) store.Queue {
	switch isBurn := r.Direction == protocol.Payouts; {
	case r.Order != nil && isBurn:
		return store.SponsoredBurns
	case r.Order != nil:
		return store.SponsoredDeposits
	case isBurn:
		return store.Burns
	case r.Speed == payments.Instant:
		return store.Instant
	}
	return store.Deposits
}

func (w *world) accept(requests ...payments.Request) (ids []store.ID) {
	w.Helper()
	var submissions []store.Submission
	for _, r := range requests {
		w.accepted++
		key := fmt.Sprint("key-", w.accepted)
		ids, submissions = append(ids, store.IDOf(key)), append(submissions, store.Submission{Payment: store.Payment{Key: key, Queue: queueOf(r), Request: r}})
	}
	for _, answer := range must.Get(w.db.Accept(w.Context(), submissions)) {
		must.NoError(w, answer.Err)
	}
	return ids
}

func (w *world) get(id store.ID) payments.Payment { return must.Get(w.db.Get(w.Context(), id)) }

// await waits until each payment has had a status with a reason, and returns the last.
func (w *world) await(within time.Duration, status payments.Status, reason string, ids ...store.ID) (got payments.Payment) {
	w.Helper()
	deadline := time.Now().Add(within)
	for _, id := range ids {
		for got = w.get(id); got.Status != status || got.Reason.Code != reason; got = w.get(id) {
			if time.Now().After(deadline) || got.Status.Ended() {
				w.Fatalf("%s is %s %+v, and was to be %s %q within %s", got.IdempotencyKey, got.Status, got.Reason, status, reason, within)
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
	return got
}

// succeed waits until some payments have succeeded.
func (w *world) succeed(ids ...store.ID) payments.Payment {
	w.Helper()
	return w.await(2*time.Minute, payments.Succeeded, "", ids...)
}

// govern has the admin make a call at the front of a ledger's next block.
func (w *world) govern(side protocol.Side, to common.Address, data []byte) {
	w.Submit(side, evmtest.Tx{From: audittest.Admin, To: to, Data: data})
}

func (w *world) expectSent(direction protocol.Direction, want int) {
	w.Helper()
	if got := len(w.Outbox(direction)); got != want {
		w.Fatalf("the ledger has %d %s, and not %d", got, direction, want)
	}
}

func (w *world) transactions(side protocol.Side) int {
	_, transactions := w.Counts(side)
	return transactions
}

// resume ends a pause of the Vault.
func (w *world) resume() {
	var resume []byte
	w.With(func(world *audittest.World) {
		resume = bridge.Endpoint.PackResume(world.Status(protocol.Ashgrove).LastPause.Id, 0)
	})
	w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Bridge, resume)
}
