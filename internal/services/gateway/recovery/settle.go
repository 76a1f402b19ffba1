package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// Decision is what an operator says of a payment that is in doubt: the status that it is to end with, or Unpaid.
type Decision string

// Unpaid means that the recipient does not have the money, and is to get it.
const Unpaid Decision = "unpaid"

// Decisions lists them all.
var Decisions = []Decision{Decision(payments.Succeeded), Decision(payments.Refunded), Decision(payments.Voided), Unpaid}

// Settle carries out an operator's decisions, by the payments' IDs. It carries out all that it can, and returns an error for each other one.
func Settle(ctx context.Context, config Config, decisions map[string]Decision) error {
	left := maps.Clone(decisions)
	var refusals []error
	err := config.eachDoubted(ctx, func(b store.Batch, doubts []Doubt) error {
		var all []settlement
		for i := range doubts {
			d := &doubts[i]
			if decision, isNamed := left[d.ID]; isNamed {
				one := settlement{id: d.ID, seq: b.Members[i].Seq, decision: decision}
				one.next, one.err = d.decide(decision)
				if one.err == nil && decision == Unpaid && d.needsMakingGood() {
					one.makeGoodWith(d)
				}
				all = append(all, one)
				delete(left, d.ID)
			}
		}
		err := config.carryOut(ctx, b.Number, all)
		for i := range all {
			if all[i].err != nil {
				refusals = append(refusals, fmt.Errorf("%s is still in doubt: %w", all[i].id, all[i].err))
			}
		}
		return err
	})
	if ids := slices.Sorted(maps.Keys(left)); err == nil && len(ids) > 0 {
		err = fmt.Errorf("nothing has changed for %d of the IDs, such as %s: %w", len(ids), ids[0], store.ErrNotInDoubt)
	}
	return errors.Join(append(refusals, err)...)
}

// settlement is what a decision does to one payment.
type settlement struct {
	id       string
	seq      int64
	decision Decision
	next     payments.Progress
	again    store.Payment // which makes it good, unless it has no Key
	err      error
}

// carryOut stores those settlements of a batch that have no error, and sets that of any whose new payment is refused.
func (c Config) carryOut(ctx context.Context, batch int64, all []settlement) error {
	var submissions []store.Submission
	var submitted []*settlement
	for i := range all {
		if all[i].again.Key != "" {
			submissions, submitted = append(submissions, store.Submission{Payment: all[i].again}), append(submitted, &all[i])
		}
	}
	if len(submissions) > 0 {
		answers, err := c.Store.Accept(ctx, submissions)
		if err != nil {
			return err
		}
		for i := range answers {
			submitted[i].err = answers[i].Err
		}
	}
	decided := map[int64]payments.Progress{}
	var report strings.Builder
	for i := range all {
		if one := &all[i]; one.err == nil {
			decided[one.seq] = one.next
			fmt.Fprintln(&report, strings.TrimSpace(fmt.Sprintf("%s is settled as %s. %s", one.id, one.decision, one.next.Reason.Message)))
		}
	}
	if len(decided) == 0 {
		return nil
	}
	err := c.Store.Settle(ctx, batch, decided)
	if err == nil {
		_, err = fmt.Fprint(c.Out, report.String())
	}
	return err
}

// decide returns the progress that a decision gives a payment.
func (d *Doubt) decide(decision Decision) (next payments.Progress, _ error) {
	next = d.Progress
	switch status := payments.Status(decision); {
	case store.IsGivenUp(d.Status):
		return d.asGivenUp(decision)
	case decision == Unpaid:
		return d.asUnpaid()
	case d.Status.Ended() && status != d.Status:
		return next, fmt.Errorf("it has ended as %s, which never changes, so say that or %s", d.Status, Unpaid)
	case status == d.Shown.Status:
		return d.Shown, nil
	case !d.Shown.Status.Ended() && (d.MayRun || d.Shown.Status != payments.Sending):
		return next, fmt.Errorf("the ledgers may still change it, so try again later; it is %s", d.Evidence())
	case !d.Status.Ended() && d.Shown.Status == payments.Voided: // That transaction only passed over its copy.
		next.Destination = payments.Tx{}
	}
	next.Status, next.Reason = payments.Status(decision), payments.Reason{Code: store.Settled, Message: "An operator has found that it ended so."}
	return next, nil
}

// asGivenUp records what became of a payment that has failed or been cancelled. It keeps that status.
func (d *Doubt) asGivenUp(decision Decision) (next payments.Progress, _ error) {
	next = payments.Progress{Status: d.Status, Reason: payments.Reason{Code: store.Settled}}
	switch {
	case !d.Shown.Status.Ended() && (d.Shown.Status != payments.Sending || d.MayRun || d.mayBeUnrepaired()):
		return next, fmt.Errorf("the ledgers may still change it, so try again later; it is %s", d.Evidence())
	case decision == Unpaid && d.Shown.Status == payments.Succeeded:
		return next, fmt.Errorf("it has been paid: it is %s", d.Evidence())
	}
	next.Reason.Message = fmt.Sprintf("After a deep reorg, an operator has settled it as %s. It is %s.", decision, d.Evidence())
	return next, nil
}

// asUnpaid queues a payment again, unless it has ended.
func (d *Doubt) asUnpaid() (next payments.Progress, _ error) {
	isUndelivered := d.Shown.Status == payments.Refunded || d.Shown.Reason.Code == "void_refunded"
	switch {
	case len(d.Repeats) > 0, !isUndelivered && (d.Shown.Status != payments.Sending || d.MayRun || d.mayBeUnrepaired()):
		return next, fmt.Errorf("it could be paid twice, because it is %s", d.Evidence())
	case !d.Status.Ended() && isUndelivered:
		return next, errors.New("its transfer has come back, so settle it as refunded or voided, and pay under a new key")
	case !d.Status.Ended():
		return payments.Progress{Status: payments.Queued}, nil
	}
	next = d.Progress
	next.Reason = payments.Reason{Code: store.Settled, Message: "A deep reorg erased it."}
	return next, nil
}

func (d *Doubt) needsMakingGood() bool {
	return d.Status == payments.Succeeded && !d.Sponsored && !d.Refill
}

// makeGoodWith adds a new payment in place of one that keeps its end.
//
// SECURITY: its key follows from the old one's ID, so a repeat makes no third, even after a loss of data.
func (s *settlement) makeGoodWith(d *Doubt) {
	s.again = store.Payment{Key: "again-" + d.ID, Queue: store.Deposits, Request: payments.Request{
		Direction: d.Direction, Speed: d.Speed, Recipient: d.Recipient, Amount: d.Amount, Reference: d.Reference, Metadata: d.Metadata,
	}}
	if d.Speed == payments.Instant {
		s.again.Queue = store.Instant
	} else if d.Direction == protocol.Payouts {
		s.again.Queue = store.Burns
	}
	s.next.Reason.Message += " The payment with the key " + s.again.Key + " makes it good."
}
