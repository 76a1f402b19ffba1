package store

import (
	"context"
	"slices"
	"time"

	"trestle.example/trestle/internal/services/gateway/payment"
)

// Due returns those of a queue's deferred payments that have been due for longest, in order of arrival, each with its Deferral.
// They stay deferred until they are sealed, failed or requeued, so they never hold up the queue.
func (term *Term) Due(ctx context.Context, queue Queue, limit int) (due []Payment, err error) {
	err = term.readQueue(ctx, queue, func(t *session, _ *queueHead) error {
		if t.state.Queues[queue].Deferred == 0 {
			return nil
		}
		seqs, err := column[int64](t, "SELECT seq FROM gateway_verdicts WHERE due <> 0 AND route = $1 AND due <= $2 ORDER BY due LIMIT $3",
			int64(queue), time.Now().UnixMicro(), limit) // Verdicts go by the leader's clock.
		if err != nil {
			return err
		}
		slices.Sort(seqs)
		if due, err = t.payments(seqs); err != nil {
			return err
		}
		return t.addDeferrals(due)
	})
	return due, err
}

// judge ends or defers queued payments. It returns ErrChanged if one is no longer queued.
func (t *session) judge(verdicts []Verdict) error {
	return t.update(NoBatch, mapped(verdicts, func(v Verdict) Report {
		if v.Until.IsZero() {
			return Report{v.Seq, payment.Unpayable{Reason: v.Reason, AsOf: v.AsOf}}
		}
		return Report{v.Seq, payment.Blocked{Reason: v.Reason, Until: v.Until}}
	}), ErrChanged)
}

// hasVerdict reports whether a payment's reason is in gateway_verdicts, and not in a batch or its queue's tally.
func (s stage) hasVerdict() bool { return s == deferred || s.isUnpaid() }

func (t *session) deleteVerdicts(seqs []int64) {
	if len(seqs) > 0 {
		t.exec("DELETE FROM gateway_verdicts WHERE seq = ANY($1)", seqs)
	}
}

// addDeferrals also loads the payments' slots.
func (t *session) addDeferrals(stored []Payment) error {
	if err := t.loadSlots(seqsOf(stored)...); err != nil {
		return err
	}
	verdicts, err := t.verdicts(slices.DeleteFunc(seqsOf(stored), func(seq int64) bool { return t.slot(seq).stage != deferred }))
	for i := range stored {
		stored[i].Deferral = verdicts[stored[i].Seq].Reason
	}
	return err
}

// verdicts returns the stored ones of some payments, by Seq.
func (t *session) verdicts(seqs []int64) (map[int64]Verdict, error) {
	verdicts := map[int64]Verdict{}
	if len(seqs) == 0 {
		return verdicts, nil
	}
	return verdicts, t.each(func(rows scanner) error {
		var v Verdict
		var due int64
		var body []byte
		if err := rows.Scan(&v.Seq, &due, &body); err != nil {
			return err
		}
		if due != 0 {
			v.Until = timeOf(due)
		}
		err := decode(reasonFormat, body, &v.Reason)
		verdicts[v.Seq] = v
		return err
	}, "SELECT seq, due, reason FROM gateway_verdicts WHERE seq = ANY($1)", seqs)
}
