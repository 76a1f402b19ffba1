package gatewaytest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/services/gateway/sponsor"
	"trestle.example/trestle/internal/services/gateway/statement"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/services/gateway/treasury"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// Treasury is the key of a Payer.
var Treasury = evmtest.Key("treasury")

// Payer is a replica that pays from the Treasury, without its HTTP server.
type Payer struct {
	*Link
	Client *sending.Client
	Store  *store.Store
	Books  *statement.Books
	// Kill stops it, and leaves its lease to run out.
	Kill func()

	t *testing.T
}

// OpenStore opens the database in a folder.
func (l *Ledgers) OpenStore(t *testing.T, folder string) *store.Store {
	db := must.Get(store.Open(t.Context(), filepath.Join(folder, "gateway.db"), l.Deployment, Treasury.Address()))
	t.Cleanup(db.Close)
	return db
}

// StartPayer starts a replica on the database in a folder.
func (l *Ledgers) StartPayer(t *testing.T, folder string, float protocol.Amount) *Payer {
	return l.start(t, folder, float, nil)
}

// StartSponsor is StartPayer for a replica that also carries customers' orders, with the same key. Its screen may be nil.
func (l *Ledgers) StartSponsor(t *testing.T, folder string, screen dispatch.Screener) *Payer {
	return l.start(t, folder, protocol.Unit, screen, protocol.Directions[:]...)
}

func (l *Ledgers) start(t *testing.T, folder string, float protocol.Amount, screen dispatch.Screener, sponsored ...protocol.Direction) *Payer {
	p := &Payer{t: t, Store: l.OpenStore(t, folder)}
	p.Store.RequireWitness()
	p.Client, p.Link = l.Connect()
	p.Books = p.OpenBooks(p.Store)
	log := slog.New(slog.NewTextHandler(t.Output(), nil)).With("replica", filepath.Base(folder))
	account := treasury.New(treasury.Config{Client: p.Client, Key: Treasury, Store: p.Store, Float: float, Log: log})
	d := dispatch.New(dispatch.Options{
		Store: p.Store, Client: p.Client, Replica: folder, Screen: screen, Followed: p.Books.Keep, Log: log,
		Carriers: func(ctx context.Context, _ *store.Term) ([]dispatch.Carrier, error) {
			room := new(sending.SharedRoom)
			carriers, err := account.Carriers(ctx, room)
			for _, direction := range sponsored {
				carriers = append(carriers, sponsor.New(p.Client, p.Store, Treasury, direction, room, log))
			}
			return carriers, err
		},
	})
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		account.CatchUp(ctx, time.Time{})
		d.Run(ctx)
	})
	running.Go(func() { account.Watch(ctx) })
	p.Kill = sync.OnceFunc(func() {
		synctest.Wait()
		p.Store.Close()
		stop()
		running.Wait()
		p.Client.Close()
		synctest.Wait()
	})
	t.Cleanup(p.Kill)
	return p
}

// Payments returns some like payments, whose keys are a name and a number.
func Payments(name string, count int, queue store.Queue, to common.Address, amount protocol.Amount) (made []store.Submission) {
	for i := range count {
		request := payments.Request{Recipient: to, Amount: amount}
		made = append(made, store.Submission{Payment: store.Payment{Key: fmt.Sprint(name, "-", queue, "-", i), Queue: queue, Request: request}})
	}
	return made
}

// Accept fails the test if any of some payments is refused.
func (p *Payer) Accept(submissions ...store.Submission) {
	p.t.Helper()
	for _, answer := range must.Get(p.Store.Accept(p.t.Context(), submissions)) {
		must.NoError(p.t, answer.Err)
	}
}

// AnswerTo repeats a request while its refusal is pending, and returns its error.
func (p *Payer) AnswerTo(one store.Submission) error {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if err := must.Get(p.Store.Accept(p.t.Context(), []store.Submission{one}))[0].Err; !errors.Is(err, store.ErrRefusalPending) || time.Now().After(deadline) {
			return err
		}
	}
}

// Await waits until each payment has a status with a reason, and returns the last.
func (p *Payer) Await(status payments.Status, reason string, submissions ...store.Submission) (got payments.Payment) {
	p.t.Helper()
	deadline := time.Now().Add(3 * time.Minute)
	for len(submissions) > 0 {
		switch got = must.Get(p.Store.Get(p.t.Context(), store.IDIn(submissions[0].Account, submissions[0].Key))); {
		case got.Status == status && got.Reason.Code == reason:
			submissions = submissions[1:]
		case got.Status.Ended() || time.Now().After(deadline):
			p.t.Fatalf("%s is %s %+v, and was to be %s %q", got.IdempotencyKey, got.Status, got.Reason, status, reason)
		default:
			time.Sleep(100 * time.Millisecond)
		}
	}
	return got
}

// ExpectHolds checks an account's tokens on both ledgers.
func (p *Payer) ExpectHolds(account common.Address, dollars, backed protocol.Amount) {
	p.t.Helper()
	if got := must.Get(p.Client.Balance(p.t.Context(), account)); got.Ashgrove.Tokens != dollars || got.Brindle.Tokens != backed {
		p.t.Errorf("%s has %s dollars and %s backed tokens, and not %s and %s", account, got.Ashgrove.Tokens, got.Brindle.Tokens, dollars, backed)
	}
}
