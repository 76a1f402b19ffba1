package dispatch

import (
	"context"
	"errors"
	"slices"

	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
)

// adoptPaid seals those of some orders that the ledger has paid already, if the database may have lost that. It reports whether there were any.
func (q *sealer) adoptPaid(ctx, term context.Context, unasked []store.Payment) (bool, error) {
	if len(unasked) == 0 || unasked[0].Request.Order == nil || !q.term.FollowsRecovery() {
		return false, nil
	}
	withheld := slices.Clone(unasked)
	for i := range withheld {
		withheld[i].Deferral.Code = payment.Denied // SECURITY: they are not screened, so the carrier must only look for their ends.
	}
	trial, err := q.carriers[q.queue].Plan(ctx, q.queue, withheld)
	made := slices.DeleteFunc(trial.Batches, func(b store.Batch) bool { return !b.IsCarried })
	if err != nil {
		return false, errors.Join(err, q.setWaiting(ctx, forNodes))
	} else if len(made) == 0 {
		return false, nil
	}
	if made, err = q.term.Seal(ctx, made, nil); err != nil {
		return true, q.afterFailedSeal(err)
	}
	q.take(term, false, made...)
	return true, nil
}
