package dispatch

import (
	"context"
	"errors"
	"slices"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/services/gateway/store"
)

// doubtFor is how long a denied payment is deferred when its carrier cannot judge it.
const doubtFor = 10 * time.Second

// spareMade returns batches for the treasury's denied payments that the ledger has made already, and the verdicts on all others. A denial stands
// only after a trial plan, which fails on a chain that the database does not know, and must find any own reference of the payment unused.
//
// SECURITY: a database that has lost data would otherwise report as failed what it has paid.
func (q *sealer) spareMade(ctx context.Context, queued []store.Payment, verdicts []store.Verdict) (made []store.Batch, _ []store.Verdict, _ error) {
	denials := map[int64]store.Verdict{}
	for _, v := range verdicts {
		if v.Until.IsZero() {
			denials[v.Seq] = v
		}
	}
	var doubted []store.Payment
	for i := range queued {
		if _, isDenied := denials[queued[i].Seq]; isDenied {
			doubted = append(doubted, queued[i])
		}
	}
	if len(doubted) == 0 {
		return nil, verdicts, nil
	}
	trial, err := q.carriers[q.queue].Plan(ctx, q.queue, doubted)
	if err != nil {
		return nil, nil, err
	}
	instead := map[int64]store.Verdict{} // zero if the payment is made
	for i := range doubted {
		if p := &doubted[i]; p.Request.LedgerReference != "" {
			instead[p.Seq] = store.Verdict{Seq: p.Seq, Reason: trial.Waiting, Until: time.Now().Add(doubtFor)}
		}
	}
	for _, v := range trial.Verdicts {
		if instead[v.Seq] = denials[v.Seq]; v.Reason.Code == string(client.ReferenceUsed) || v.Reason.Code == string(sending.Unreadable) {
			instead[v.Seq] = v
		}
	}
	for _, b := range trial.Batches {
		for i := range b.Members {
			seq := b.Members[i].Seq
			if instead[seq] = denials[seq]; b.IsCarried {
				instead[seq] = store.Verdict{}
			}
		}
		if b.IsCarried {
			made = append(made, b)
		}
	}
	for i, v := range verdicts {
		if other, isDoubted := instead[v.Seq]; isDoubted {
			verdicts[i] = other
		}
	}
	return made, slices.DeleteFunc(verdicts, func(v store.Verdict) bool { return v.Seq == 0 }), nil
}

// adoptPaid seals those of some orders that the ledger has paid already, if the database may have lost that. It reports whether there were any.
func (q *sealer) adoptPaid(ctx, term context.Context, unasked []store.Payment) (bool, error) {
	if len(unasked) == 0 || unasked[0].Request.Order == nil || !q.term.FollowsRecovery() {
		return false, nil
	}
	withheld := slices.Clone(unasked)
	for i := range withheld {
		withheld[i].Deferral.Code = store.Denied // SECURITY: they are not screened, so the carrier must only look for their ends.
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
