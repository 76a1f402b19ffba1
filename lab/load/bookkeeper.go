package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/record"
	"trestle.example/trestle/protocol"
)

const (
	readPatience      = 10 * time.Second
	concurrentLookUps = 8
	roundPause        = time.Second
	// busyRoundPause takes its place while there is traffic.
	busyRoundPause = 5 * time.Second
)

// bookkeeper reads back what the gateway reports of each payment. It lists every payment once, as late as it can, and
// then looks up those that were still on their way.
type bookkeeper struct {
	*company
	start    time.Time
	cursors  []string            // of each account's next page
	newest   []time.Time         // the creation of the last payment that was seen on that page
	unlisted map[string]*request // by idempotency key, of those that are due
	due      int                 // how many requests have been put in unlisted
	open     []*request          // not settled when last read
	replica  atomic.Int64        // that last answered
}

// reported is a payment as the gateway writes it.
type reported struct {
	ID      string    `json:"id"`
	Key     string    `json:"idempotency_key"`
	Created time.Time `json:"created"`
	Status  string    `json:"status"`
	Reason  struct {
		Message string `json:"message"`
	} `json:"reason"`
	Sender      common.Address   `json:"sender"`
	Recipient   common.Address   `json:"recipient"`
	Amount      protocol.Amount  `json:"amount"`
	Ref         common.Hash      `json:"ref"`
	Transfer    string           `json:"transfer"`
	Source      record.Inclusion `json:"source"`
	Destination record.Inclusion `json:"destination"`
	SecondLeg   struct {
		Transfer string `json:"transfer"`
	} `json:"second_leg"`
}

// page is a part of the list of payments, oldest first.
type page struct {
	Payments []reported `json:"payments"`
	Next     string     `json:"next"`
}

func newBookkeeper(c *company, start time.Time) *bookkeeper {
	accounts := len(c.replicas.apiKeys)
	return &bookkeeper{company: c, start: start, unlisted: map[string]*request{}, cursors: make([]string, accounts), newest: make([]time.Time, accounts)}
}

// reconcile returns once the ledgers are quiet and every payment is settled. After `patience` ends it reads each
// payment once more, and stops waiting.
func (b *bookkeeper) reconcile(ctx, patience context.Context, isQuiet func() bool) error {
	err := b.trail(ctx, func() bool { return patience.Err() != nil || (b.isAnswered() && isQuiet()) })
	if err == nil {
		err = b.list(ctx, 0)
	}
	if err != nil {
		return err
	}
	b.change(func() {
		for _, r := range b.unlisted {
			if r.exchange.Payment != "" {
				b.open = append(b.open, r)
			}
		}
	})
	for {
		isLast := patience.Err() != nil
		if err := b.lookUpOpen(ctx, 0); err != nil || len(b.open) == 0 || isLast {
			return err
		}
		service.Sleep(patience, roundPause)
	}
}

func (c *company) isAnswered() bool {
	select {
	case <-c.answered:
		return true
	default:
		return false
	}
}

// trail waits until isOver. Under a retention, it meanwhile reads each payment before the gateway may forget it.
func (b *bookkeeper) trail(ctx context.Context, isOver func() bool) error {
	retention := b.schedule.Scenario.Gateway.Retention.Duration
	for lastRound := time.Now(); !isOver() && service.Sleep(ctx, tick); {
		if retention == 0 || time.Since(lastRound) < busyRoundPause {
			continue
		}
		if err := errors.Join(b.list(ctx, retention*3/4), b.lookUpOpen(ctx, retention/4)); err != nil {
			return err
		}
		lastRound = time.Now()
	}
	return ctx.Err()
}

// list reads on through the pages whose payments have an age. If that is zero, it reads to the end.
func (b *bookkeeper) list(ctx context.Context, age time.Duration) error {
	for ; b.due < len(b.requests) && b.requests[b.due].At <= time.Since(b.start); b.due++ {
		r := &b.requests[b.due]
		b.unlisted[b.key(r)] = r
	}
	for account := range b.cursors {
		if err := b.listAccount(ctx, account, age); err != nil {
			return err
		}
	}
	return nil
}

func (b *bookkeeper) listAccount(ctx context.Context, account int, age time.Duration) error {
	query := url.Values{"oldest_first": {"true"}, "limit": {"1000"}, "route": {b.schedule.Scenario.RouteName()}}
	for age == 0 || time.Since(b.newest[account]) >= age { // Reading a page that is still too young would only load the gateway.
		if b.cursors[account] != "" {
			query.Set("cursor", b.cursors[account])
		}
		var got page
		askedAt := time.Since(b.start)
		if _, err := b.get(ctx, account, "/v1/payments?"+query.Encode(), &got); err != nil {
			return err
		}
		if count := len(got.Payments); count > 0 {
			b.newest[account] = got.Payments[count-1].Created
		}
		if age > 0 && slices.ContainsFunc(got.Payments, func(p reported) bool { return time.Since(p.Created) < age }) {
			return nil
		}
		for _, payment := range got.Payments {
			if r := b.unlisted[payment.Key]; r != nil && r.Account != account {
				return fmt.Errorf("account %d was shown %s, which is account %d's", account, payment.ID, r.Account)
			} else if r != nil && !b.note(r, payment, askedAt) {
				b.open = append(b.open, r)
			}
			delete(b.unlisted, payment.Key)
		}
		if got.Next == "" {
			return nil
		}
		b.cursors[account] = got.Next
	}
	return nil
}

// lookUpOpen reads the open payments that were last read at least a while ago.
func (b *bookkeeper) lookUpOpen(ctx context.Context, while time.Duration) error {
	var readers errgroup.Group
	readers.SetLimit(concurrentLookUps)
	for i, r := range b.open {
		if time.Since(b.start)-r.exchange.Statement.AskedAt < while {
			continue
		}
		var payment reported
		if b.change(func() { payment.ID = r.exchange.Payment }); payment.ID == "" {
			continue // It is stored, and its client is still waiting to hear so.
		}
		readers.Go(func() error {
			askedAt := time.Since(b.start)
			status, err := b.get(ctx, r.Account, "/v1/payments/"+url.PathEscape(payment.ID), &payment)
			if status == http.StatusNotFound || status == http.StatusGone {
				payment.Status, err = record.NotFound, nil
			}
			if err == nil && b.note(r, payment, askedAt) {
				b.open[i] = nil
			}
			return err
		})
	}
	err := readers.Wait()
	b.open = slices.DeleteFunc(b.open, func(r *request) bool { return r == nil })
	return err
}

func (b *bookkeeper) get(ctx context.Context, account int, path string, into any) (status int, _ error) {
	var failure error
	got, ok := b.replicas.insist(ctx, call{
		method: http.MethodGet, path: path, account: account, patience: readPatience, replica: int(b.replica.Load()), failed: func(err error) { failure = err },
	})
	b.replica.Store(int64(got.replica))
	switch {
	case !ok:
		return 0, fmt.Errorf("GET %s: %w", path, errors.Join(ctx.Err(), failure))
	case got.status != http.StatusOK:
		return got.status, fmt.Errorf("GET %s: %s", path, got)
	}
	return got.status, json.Unmarshal(got.body, into)
}

func (p reported) statement(askedAt time.Duration) record.Statement {
	return record.Statement{
		AskedAt: askedAt, Status: p.Status, Reason: p.Reason.Message, Sender: p.Sender, Recipient: p.Recipient, Amount: uint64(p.Amount),
		Ref: p.Ref, Transfer: p.Transfer, SecondLeg: p.SecondLeg.Transfer, Source: p.Source, Destination: p.Destination,
	}
}

// note records what the gateway said, and tells whether the payment is settled.
func (b *bookkeeper) note(r *request, p reported, askedAt time.Duration) bool {
	said := p.statement(askedAt)
	b.change(func() {
		r.exchange.Statement = said
		r.exchange.Recognise(p.ID, p.Created)
	})
	return said.IsSettled()
}
