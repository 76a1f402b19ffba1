package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"trestle.example/trestle/internal/services/gateway/payment"
)

// dueInTurnMigration gives each verdict its accountMark. Older ones are all of the account that has no name.
var dueInTurnMigration = migration{statements: `
ALTER TABLE gateway_verdicts ADD COLUMN account BIGINT NOT NULL DEFAULT 0;
DROP INDEX gateway_verdicts_by_route;
CREATE INDEX gateway_verdicts_by_route ON gateway_verdicts (route, account, due) WHERE due <> 0`}

// Due returns those of a queue's deferred payments that have been due for longest, each with its Deferral. Accounts take turns, and
// each one's are in order of arrival.
// They stay deferred until they are sealed, failed or requeued, so they never hold up the queue.
func (term *Term) Due(ctx context.Context, queue Queue, limit int) (due []Payment, err error) {
	err = term.readQueue(ctx, queue, func(t *session, _ *queueHead) error {
		if t.state.Queues[queue].Deferred == 0 {
			return nil
		}
		seqs, err := t.dueInTurn(queue, limit)
		if err != nil {
			return err
		}
		if due, err = t.payments(seqs); err != nil {
			return err
		}
		return t.addDeferrals(due)
	})
	return due, err
}

// dueInTurn returns the Seqs for Due. It steps through the index from one account to the next, so one's backlog costs the others nothing.
func (t *session) dueInTurn(queue Queue, limit int) (_ []int64, err error) {
	marks := []int64{0}
	if t.state.AccountsAfter != nil {
		const next = "(SELECT min(account) FROM gateway_verdicts WHERE due <> 0 AND route = $1 AND account > marks.mark)"
		marks, err = column[int64](t, "WITH RECURSIVE marks (mark) AS (SELECT CAST(0 AS BIGINT) UNION ALL SELECT "+next+
			" FROM marks WHERE mark IS NOT NULL) SELECT mark FROM marks WHERE mark IS NOT NULL", int64(queue))
	}
	byAccount, now := map[uint64][]int64{}, time.Now().UnixMicro() // Verdicts go by the leader's clock.
	for _, mark := range marks {
		t.queue(func(row scanner) error {
			var seq int64
			err := row.Scan(&seq)
			byAccount[uint64(mark)] = append(byAccount[uint64(mark)], seq)
			return err
		}, "SELECT seq FROM gateway_verdicts WHERE due <> 0 AND route = $1 AND account = $2 AND due <= $3 ORDER BY due LIMIT $4", int64(queue), mark, now, limit)
	}
	if err = cmp.Or(err, t.flush()); err != nil {
		return nil, err
	}
	isTaken := map[int64]bool{}
	for _, seq := range t.inTurns(byAccount, limit) {
		isTaken[seq] = true
	}
	for mark, seqs := range byAccount {
		byAccount[mark] = slices.Sorted(slices.Values(slices.DeleteFunc(seqs, func(seq int64) bool { return !isTaken[seq] })))
	}
	return t.inTurns(byAccount, limit), nil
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
	err := t.each(func(rows scanner) error {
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
	// SECURITY: a disk that drops a write returns an older verdict, and an order that was cancelled or denied would be sent.
	if err == nil && slices.ContainsFunc(seqs, func(seq int64) bool { return t.slot(seq).isWithheld && !payment.IsWithheld(verdicts[seq].Reason) }) {
		err = errVerdictIsOld
	}
	return verdicts, err
}

var errVerdictIsOld = fmt.Errorf("%w: an order that has been withheld has another reason", errCorrupt)
