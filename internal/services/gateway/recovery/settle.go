package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
)

// Decision is what an operator says of a payment that is in doubt.
type Decision = payment.Decision

// Decisions lists them all.
var Decisions = payment.Decisions

// Settle carries out an operator's decisions, by the payments' IDs. It carries out all that it can, and returns an error for each other one.
func Settle(ctx context.Context, decisions map[string]Decision, routes ...Config) error {
	left := maps.Clone(decisions)
	var refusals []error
	var err error
	for i := 0; i < len(routes) && len(left) > 0; i++ {
		refused, failure := routes[i].settle(ctx, left)
		refusals, err = append(refusals, refused...), errors.Join(err, failure)
	}
	if ids := slices.Sorted(maps.Keys(left)); err == nil && len(ids) > 0 {
		err = fmt.Errorf("nothing has changed for %d of the IDs, such as %s: %w", len(ids), ids[0], store.ErrNotInDoubt)
	}
	return errors.Join(append(refusals, err)...)
}

// settle deletes the decisions that are about the route's payments.
func (c Config) settle(ctx context.Context, left map[string]Decision) (refusals []error, _ error) {
	err := c.eachDoubted(ctx, func(b store.Batch, doubts []Doubt) error {
		var all []settlement
		for i := range doubts {
			d := &doubts[i]
			if decision, isNamed := left[d.ID]; isNamed {
				all = append(all, d.settlement(&b.Members[i], b.Queue, decision))
				delete(left, d.ID)
			}
		}
		err := c.carryOut(ctx, b.Number, all)
		for i := range all {
			if all[i].err != nil {
				refusals = append(refusals, fmt.Errorf("%s is still in doubt: %w", all[i].id, all[i].err))
			}
		}
		return err
	})
	return refusals, err
}

// settlement is what a decision does to one payment.
type settlement struct {
	id      string
	seq     int64
	decided payment.Decided
	step    payment.Step
	again   store.Payment // which makes it good, if the step needs that
	err     error
}

// makeGood stores the new payments that some settlements of a batch need, and sets the error of any whose payment is refused.
func (c Config) makeGood(ctx context.Context, batch int64, all []settlement) error {
	var begun, refused []store.Report
	var submissions []store.Submission
	var submitted []*settlement
	for i := range all {
		if one := &all[i]; one.step.NeedsMakingGood {
			begun = append(begun, store.Report{Seq: one.seq, Event: one.decided})
			submissions, submitted = append(submissions, store.Submission{Payment: one.again}), append(submitted, one)
		}
	}
	if len(begun) == 0 {
		return nil
	} else if err := c.Store.Settle(ctx, batch, begun); err != nil {
		return err
	}
	answers, err := c.Store.Accept(ctx, submissions)
	for i := range answers {
		one := submitted[i]
		if one.err, one.decided.IsMadeGood = answers[i].Err, true; one.err == nil {
			one.step, one.err = payment.Next(one.step.State, one.decided)
		} else if errors.Is(one.err, store.ErrConflict) { // Its key can make no such payment, so any decision is open again.
			refused = append(refused, store.Report{Seq: one.seq, Event: payment.Doubted{Why: payment.Erased, End: one.step.Progress}})
		}
	}
	if len(refused) == 0 {
		return err
	}
	return c.Store.Record(ctx, batch, refused)
}

// carryOut stores those settlements of a batch that have no error.
func (c Config) carryOut(ctx context.Context, batch int64, all []settlement) error {
	if err := c.makeGood(ctx, batch, all); err != nil {
		return err
	}
	var decided []store.Report
	var report strings.Builder
	for i := range all {
		if one := &all[i]; one.err == nil {
			decided = append(decided, store.Report{Seq: one.seq, Event: one.decided})
			fmt.Fprintln(&report, strings.TrimSpace(fmt.Sprintf("%s is settled as %s. %s", one.id, one.decided.Decision, one.step.Reason.Message)))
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

// settlement tries a decision out, and prepares the payment that may have to make the old one good.
//
// SECURITY: that one's key follows from the old one's ID, so a repeat makes no third, even after a loss of data.
func (d *Doubt) settlement(m *store.Member, queue store.Queue, decision payment.Decision) settlement {
	s := settlement{id: d.ID, seq: m.Seq, decided: payment.Decided{
		Decision: decision, Now: time.Now(), Shown: d.Shown, MayRun: d.MayRun, AwaitsRepair: d.mayBeUnrepaired() || d.FillUndecided != nil, IsRepeated: len(d.Repeats) > 0, Evidence: d.Evidence(),
	}}
	if !d.Refill {
		s.decided.NextKey = "again-" + d.ID
	}
	s.again = store.Payment{Account: d.Account, Key: s.decided.NextKey, Queue: queue, LastChain: m.LastChain, Request: payments.Request{
		Direction: d.Direction, Speed: d.Speed, Onward: d.Onward, Recipient: d.Recipient, Amount: d.Amount, Reference: d.Reference, Metadata: d.Metadata,
	}}
	if d.Speed == payments.Fast || d.Speed == payments.Instant && queue != store.Instant { // It is too late for speed to matter.
		s.again.Request.Speed = payments.Standard
	}
	s.step, s.err = payment.Next(payment.State{Progress: d.Progress, IsOrder: d.Sponsored}, s.decided)
	return s
}
