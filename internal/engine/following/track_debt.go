package following

import (
	"context"
	"time"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Parked is what final blocks have shown of a transfer that became a debt. A debt can outlive the nodes' logs of those blocks.
// Callers store it as JSON.
type Parked struct {
	// Legs has a burn, or a deposit and its refund.
	Legs     []ParkedLeg     `json:"legs"`
	Position protocol.Amount `json:"position"` // in its creditor's line
	// These are a fast deposit's, whose Entry is stored without its lot.
	Offer    *transfer.Offer `json:"offer,omitempty"`
	Fill     *transfer.Fill  `json:"fill,omitempty"`
	Deadline time.Time       `json:"deadline,omitzero"`
}

// ParkedLeg is one crossing of the bridge.
type ParkedLeg struct {
	ID       transfer.ID      `json:"id"`
	Entry    protocol.Entry   `json:"entry"`
	Source   transfer.Tx      `json:"source"`
	Delivery transfer.Tx      `json:"delivery"`
	Outcome  protocol.Outcome `json:"outcome"`
}

// noteDebt brings a payment's Parked in line with its transfer.
func (tr *tracking) noteDebt(ctx context.Context, p *Tracked, t *transfer.Transfer) error {
	if t.Debt == (transfer.Fate{}) {
		p.Parked = nil
	}
	if t.Stage != transfer.Owed || (t.Onward != nil && t.Onward.Deposit != nil) { // The second route's debt is not kept.
		return nil
	}
	var parked Parked
	if t.Offer != nil {
		parked = Parked{Offer: t.Offer, Fill: t.Fill, Deadline: t.Deadline}
	}
	for leg := t; leg != nil; leg = leg.Refund {
		s, err := tr.snapshot(ctx, leg.Direction)
		if err != nil || !leg.Destination.Confirmations.Reached() {
			return err
		}
		run, _, err := s.findDelivery(ctx, leg.ID.Lane, leg.ID.Number, 0, s.Inbox.Epoch)
		if err != nil {
			return err
		}
		result := run.Results[leg.ID.Number-run.First()]
		parked.Legs = append(parked.Legs, ParkedLeg{leg.ID, run.Entry(leg.ID.Number), leg.Source, *leg.Destination, result.Outcome})
		parked.Position = result.Position
	}
	p.Parked = &parked
	return nil
}

// traceParked describes some legs of a payment without their logs.
func (tr *tracking) traceParked(ctx context.Context, p *Tracked, legs []ParkedLeg) (none transfer.Transfer, _ error) {
	leg := &legs[0]
	s, err := tr.snapshot(ctx, leg.ID.Direction)
	if err != nil {
		return none, err
	}
	f := transfer.Facts{
		ID: leg.ID, Entry: leg.Entry, Owner: p.From, Ref: p.Ref, Threshold: uint64(s.Inbox.Threshold), Source: leg.Source,
		Delivery: &transfer.Delivery{Entry: leg.Entry, Tx: leg.Delivery, Outcome: leg.Outcome},
	}
	if len(legs) == 1 {
		err = s.addDebt(ctx, &f, p.Parked.Position)
	} else {
		f.Delivery.Refund = new(transfer.Transfer)
		*f.Delivery.Refund, err = tr.traceParked(ctx, p, legs[1:])
	}
	if err != nil {
		return none, err
	}
	t := s.way.Describe(&f)
	if t.Offer != nil {
		t.Offer, t.Fill, t.Deadline = p.Parked.Offer, p.Parked.Fill, p.Parked.Deadline
	}
	return t, nil
}
