package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"trestle.example/trestle/client"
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
		decided := map[int64]payments.Progress{}
		var report strings.Builder
		for i := range doubts {
			d := &doubts[i]
			decision, isNamed := left[d.ID]
			if delete(left, d.ID); !isNamed {
				continue
			}
			if next, err := config.decide(ctx, d, decision); err != nil {
				refusals = append(refusals, fmt.Errorf("%s is still in doubt: %w", d.ID, err))
			} else {
				decided[b.Members[i].Seq] = next
				fmt.Fprintln(&report, strings.TrimSpace(fmt.Sprintf("%s is settled as %s. %s", d.ID, decision, next.Reason.Message)))
			}
		}
		if len(decided) == 0 {
			return nil
		}
		err := config.Store.Settle(ctx, b.Number, decided)
		if err == nil {
			_, err = fmt.Fprint(config.Out, report.String())
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(left)) {
		refusals = append(refusals, fmt.Errorf("%s: %w", id, store.ErrNotInDoubt))
	}
	return errors.Join(refusals...)
}

// decide returns the progress that a decision gives a payment.
func (c Config) decide(ctx context.Context, d *Doubt, decision Decision) (next payments.Progress, _ error) {
	next = d.Progress
	switch status := payments.Status(decision); {
	case decision == Unpaid:
		return c.payAgain(ctx, d)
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

// payAgain has a payment sent again. One that has ended keeps its end, and a new one makes it good.
//
// SECURITY: the new one's key follows from the old one's ID, so a repeat makes no third, even after a loss of data.
func (c Config) payAgain(ctx context.Context, d *Doubt) (next payments.Progress, _ error) {
	isUndelivered := d.Shown.Status == payments.Refunded || d.Shown.Reason.Code == "void_refunded"
	switch {
	case !isUndelivered && (d.Shown.Status != payments.Sending || d.MayRun || errors.Is(d.Unread, client.ErrUnrepaired)):
		return next, fmt.Errorf("it could be paid twice, because it is %s", d.Evidence())
	case !d.Status.Ended() && isUndelivered:
		return next, errors.New("its transfer has come back, so settle it as refunded or voided, and pay under a new key")
	case !d.Status.Ended():
		return payments.Progress{Status: payments.Queued}, nil
	}
	next = d.Progress
	if next.Reason = (payments.Reason{Code: store.Settled, Message: "A deep reorg erased it."}); d.Sponsored || d.Refill || d.Status != payments.Succeeded {
		return next, nil
	}
	again := store.Payment{Key: "again-" + d.ID, Route: store.Deposits, Request: payments.Request{
		Direction: d.Direction, Speed: d.Speed, Recipient: d.Recipient, Amount: d.Amount, Reference: d.Reference, Metadata: d.Metadata,
	}}
	if d.Speed == payments.Instant {
		again.Route = store.Instant
	} else if d.Direction == protocol.Payouts {
		again.Route = store.Burns
	}
	answers, err := c.Store.Accept(ctx, []store.Submission{{Payment: again}})
	if err != nil {
		return next, err
	}
	next.Reason.Message += fmt.Sprintf(" The payment with the key %s makes it good.", again.Key)
	return next, answers[0].Err
}
