package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
)

// ErrDecided means that it is too late for a screening decision.
var ErrDecided = errors.New("only a queued payment that is neither denied nor cancelled takes a decision")

// Cancel ends a queued payment of the treasury, or withholds a queued order, and may be repeated. Any other payment is returned
// with ErrNotCancellable.
func (s *Store) Cancel(ctx context.Context, id ID) (payments.Payment, error) {
	return s.cancel(ctx, id, func(t *session) error { return t.state.checkFresh() })
}

func (s *Store) cancel(ctx context.Context, id ID, check func(*session) error) (shown payments.Payment, err error) {
	unsound := s.checkDepartureOf(ctx, id)
	err = s.write(ctx, func(t *session) (err error) {
		if err = cmp.Or(check(t), unsound); err == nil {
			_, shown, err = t.ask(id, ErrNotCancellable, func(Payment) payment.Event { return payment.Cancel{Now: timeOf(t.now)} })
		}
		return err
	})
	if err == nil && shown.Status != payments.Cancelled && shown.Reason.Code != payment.Cancelling {
		err = fmt.Errorf("%w, and this one's status is %s", ErrNotCancellable, shown.Status)
	}
	return shown, err
}

// Decide takes in a screening decision that the company has posted, and may be repeated. It returns ErrDecided if the payment has gone the other way.
func (s *Store) Decide(ctx context.Context, id ID, decision payments.Decision) (shown payments.Payment, err error) {
	var isStopped bool
	unsound := s.checkDepartureOf(ctx, id)
	err = s.write(ctx, func(t *session) (err error) {
		var p Payment
		if err = cmp.Or(t.state.checkFresh(), unsound); err == nil {
			p, shown, err = t.ask(id, ErrDecided, func(p Payment) payment.Event { return p.Screened(decision, timeOf(t.now)) })
		}
		if isStopped = payment.IsGivenUp(shown.Status) || payment.IsWithheld(shown.Reason); err == nil {
			masked := []payments.Payment{shown}
			err = t.maskEnds([]Payment{p}, masked)
			shown = masked[0]
		}
		return err
	})
	if err == nil && isStopped != (decision.Action == payments.Deny) {
		err = fmt.Errorf("%w, and this one is %s", ErrDecided, strings.TrimSpace(string(shown.Status)+" "+shown.Reason.Code))
	}
	return shown, err
}

// Screened returns the event of a screening decision on the payment.
func (p Payment) Screened(decision payments.Decision, now time.Time) payment.Screened {
	event := payment.Screened{Decision: decision, Now: now, HasLedgerReference: p.Request.LedgerReference != ""}
	if order := p.Request.Order; order != nil {
		event.Deadline = time.Unix(int64(order.ValidBefore), 0)
	}
	return event
}

// ask tells a payment what the company wants, if it is queued, and returns it as it then is. Its caller commits even if nothing has changed,
// so that the status which it names is durable.
func (t *session) ask(id ID, refusal error, wish func(Payment) payment.Event) (Payment, payments.Payment, error) {
	p, shown, err := t.get(id)
	if err != nil || shown.Status != payments.Queued {
		return p, shown, err
	}
	if made, err := lookalikes(t, p); err != nil || made.has(p.likeness()) {
		return p, shown, cmp.Or(err, fmt.Errorf("%w, and this one was sent before the database lost data", refusal))
	}
	if err := t.tell(p, wish(p), nil); err != nil {
		return p, shown, err
	}
	return t.get(id)
}
