package store

import (
	"context"
	"slices"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	sends "trestle.example/trestle/internal/engine/sending"
)

// The reasons that withhold an order. The gateway never sends it, but anyone else still can, so it stays deferred until
// the ledger shows its end.
const (
	Cancelling = "cancelling"
	Denied     = "screening_denied"
)

// Two reasons for which the ledger refuses an order, beside the client's obstacles.
const (
	OrderRefused = "order_refused"
	OrderExpired = "order_expired"
)

// The reasons of a queue that hold for the payments which have left it for a block, too.
const (
	LedgerBusy        = "ledger_busy"
	LedgerUnreachable = "ledger_unreachable"
)

// IsWithheld reports whether a deferred order is never to be sent.
func IsWithheld(why payments.Reason) bool { return why.Code == Cancelling || why.Code == Denied }

// IsRefused reports whether a deferred order has a fault of its own, which may or may not pass.
func IsRefused(why payments.Reason) bool {
	return slices.Contains([]client.Obstacle{
		sends.FundsShort, client.RecipientRefused, client.AmountOutOfRange, client.InvalidReference, client.WindingDown, OrderRefused, OrderExpired,
	}, client.Obstacle(why.Code))
}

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

// Requeue puts deferred payments back in their places in the queue, unless they are withheld.
func (term *Term) Requeue(ctx context.Context, seqs []int64) error {
	return term.writeAfter(ctx, func(t *session) { t.queueSlots(seqs) }, func(t *session) error {
		deferrals, err := t.deferrals(seqs)
		var moved []int64
		for seq, why := range deferrals {
			if !IsWithheld(why) {
				t.move(seq, queued, 0)
				moved = append(moved, seq)
			}
		}
		t.deleteVerdicts(moved)
		return err
	})
}

// judge ends or defers queued payments, whose slots are loaded.
func (t *session) judge(verdicts []Verdict) error {
	deferrals, err := t.deferrals(mapped(verdicts, func(v Verdict) int64 { return v.Seq }))
	if err != nil {
		return err
	}
	noted, err := t.notedEnds(verdicts)
	if err != nil {
		return err
	}
	var rows []row
	var denied []int64
	var ends []change
	for _, v := range verdicts {
		var due int64
		was, asOf := deferrals[v.Seq], v.AsOf
		isCancelled := v.Reason.Code == Cancelling || was.Code == Cancelling && v.Reason.Code != string(client.ReferenceUsed) // It may have been cancelled after it was judged.
		if end, isNoted := noted[v.Seq]; isNoted && isCancelled != (end == wasCancelled) {
			v, isCancelled = end.verdict(v.Seq, time.Time{}), end == wasCancelled
		}
		switch {
		case !t.slot(v.Seq).stage.isQueued():
			return ErrChanged
		case IsWithheld(was) && !v.Until.IsZero() && v.Reason.Code != was.Code && v.Reason.Code != Cancelling: // It was withheld after it was judged.
			continue
		case !v.Until.IsZero():
			t.move(v.Seq, deferred, 0)
			if due = max(v.Until.UnixMicro(), 1); v.Reason.Code == Denied && !IsWithheld(was) {
				denied = append(denied, v.Seq)
			}
		case isCancelled:
			t.move(v.Seq, cancelled, 0)
			ends = append(ends, change{v.Seq, payments.Progress{Status: payments.Cancelled, AsOf: asOf}})
		default:
			t.move(v.Seq, failed, 0)
			ends = append(ends, change{v.Seq, payments.Progress{Status: payments.Failed, Reason: v.Reason, AsOf: asOf}})
		}
		rows = append(rows, row{[]int64{v.Seq, due, int64(t.slot(v.Seq).queue)}, encodeRow(reasonFormat, &v.Reason)})
	}
	if err := t.dateByReturns(ends); err != nil {
		return err
	}
	t.saveVerdicts(rows)
	t.askForNotes(denied)
	t.announce(0, ends)
	return nil
}

func (t *session) saveVerdicts(rows []row) {
	t.insert("gateway_verdicts (seq, due, route, reason)", rows, "ON CONFLICT (seq) DO UPDATE SET due = excluded.due, reason = excluded.reason")
}

// undefer is for the members of some batches that are about to be sealed, and whose slots are loaded.
//
// SECURITY: a withheld order may be only in a batch that is not sent.
func (t *session) undefer(batches []Batch) error {
	deferrals, err := t.deferrals(slices.Concat(mapped(batches, Batch.seqs)...))
	var seqs []int64
	for _, b := range batches {
		for i := range b.Members {
			if why, isDeferred := deferrals[b.Members[i].Seq]; IsWithheld(why) && !b.IsCarried {
				return ErrChanged
			} else if isDeferred {
				seqs = append(seqs, b.Members[i].Seq)
			}
		}
	}
	t.deleteVerdicts(seqs)
	return err
}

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
	deferrals, err := t.deferrals(seqsOf(stored))
	for i := range stored {
		stored[i].Deferral = deferrals[stored[i].Seq]
	}
	return err
}

// deferrals returns the reasons of those of some payments that are deferred. Their slots must be loaded.
func (t *session) deferrals(seqs []int64) (map[int64]payments.Reason, error) {
	return t.reasons(slices.DeleteFunc(slices.Clone(seqs), func(seq int64) bool { return t.slot(seq).stage != deferred }))
}

func (t *session) reasons(seqs []int64) (map[int64]payments.Reason, error) {
	reasons := map[int64]payments.Reason{}
	if len(seqs) == 0 {
		return reasons, nil
	}
	return reasons, t.each(func(rows scanner) error {
		var seq int64
		var body []byte
		var reason payments.Reason
		if err := rows.Scan(&seq, &body); err != nil {
			return err
		}
		err := decode(reasonFormat, body, &reason)
		reasons[seq] = reason
		return err
	}, "SELECT seq, reason FROM gateway_verdicts WHERE seq = ANY($1)", seqs)
}
