package intake

import (
	"cmp"
	"context"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
)

// cancel uses the database only in its caller's turns, and holds none while it waits for the ledger.
func (s *Server) cancel(ctx context.Context, input *idInput) (payments.Payment, error) {
	own := s.turnsOf(holder{s.cancels, callerOf(ctx).Account, callerOf(ctx).Name})
	shown, err := taking(own, s.get)(ctx, input)
	if err != nil {
		return shown, err
	}
	route, refused := s.route(shown.Route)
	if refused != nil {
		return payments.Payment{}, refused
	}
	id := store.KeyID(shown)
	shown, err = taking(own, route.storeCancellation)(ctx, &id)
	if shown.Status == payments.Cancelled || shown.Status == payments.Failed || shown.Reason.Code == payment.Cancelling && err == nil {
		err = cmp.Or(route.awaitWitness(ctx, own, id), err)
	}
	return shown, store.OfIssued(err)
}

func (r *Route) storeCancellation(ctx context.Context, id *store.ID) (none payments.Payment, _ error) {
	if err := r.Verify(ctx); err != nil { // SECURITY: an old database would cancel a payment that a batch which it has lost has paid.
		return none, err
	}
	p, err := r.Store.Get(ctx, *id)
	if err == nil && p.Status == payments.Queued && p.LedgerReference != "" { // It may be a repeat that the dispatcher has yet to find made.
		err = r.CheckUnpaid(ctx, p)
	}
	if err != nil {
		return none, err
	}
	return r.Store.Cancel(ctx, *id)
}

// awaitWitness returns nil once a payment's end, or the withholding of its order, may be confirmed.
func (r *Route) awaitWitness(ctx context.Context, own turns, id store.ID) error {
	const lookEvery = 100 * time.Millisecond
	look := taking(own, func(ctx context.Context, id *store.ID) (bool, error) { return r.Store.AwaitsWitness(ctx, *id) })
	for {
		if isHeld, err := look(ctx, &id); (!isHeld || err != nil) && !hasRunOut(ctx) {
			return err
		}
		if !service.Sleep(ctx, lookEvery) {
			return refuse(payments.Unavailable, "", "the payment will not be sent, but ends only once the treasury's next transaction on %s is final; repeat the same request", r.Deployment.Name(store.Witness))
		}
		if err := r.Stale(); err != nil {
			return err
		}
	}
}

// hasRunOut also holds just before ctx ends, since a connection keeps a timer of its own for the deadline.
func hasRunOut(ctx context.Context) bool {
	deadline, hasOne := ctx.Deadline()
	return ctx.Err() != nil || hasOne && !time.Now().Before(deadline)
}
