// Package gather collects the facts from which transfer.Describe decides a transfer's stage. The Go client reads its Records from
// nodes, and the API from its index, so both ask the same questions in the same order, and draw the same conclusions.
package gather

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Records are what a route's two ledgers and its signers show of one entry of an outbox, at one block of each ledger.
// Many answers cost requests, so each method is called only in the case that its comment names, and at most once.
type Records interface {
	// Taken returns what the inbox consumed under the entry's number, or nil if it has yet to.
	Taken(ctx context.Context) (*Taken, error)
	// Voided returns the repair that voided the entry, and the deliveries of an equal entry that it rewound.
	Voided(ctx context.Context) (repair transfer.Tx, copies []transfer.Copy, _ error)
	// Fill returns the last fill that paid a fast deposit before its delivery, or nil.
	Fill(ctx context.Context) (*transfer.Filling, error)

	Waiting
	Delivered
}

// Waiting is asked about an entry that the inbox has not reached.
type Waiting interface {
	IsVoid(ctx context.Context) (bool, error)
	// HasDiverged reports whether the inbox has consumed anything but a prefix of the entry's lane.
	HasDiverged(ctx context.Context) (bool, error)
	// Signatures counts the signers who agree on a checkpoint that covers a confirmed entry.
	Signatures(ctx context.Context) uint64

	// Books are the destination's. They and the rest are asked about a signed entry.
	Books(ctx context.Context) (Books, error)
	// Due is the value that the inbox must take to deliver the entry, which leaves out void ones.
	Due(ctx context.Context) (protocol.Amount, error)
	// Front is the first entry of the lane that the inbox has not reached.
	Front(ctx context.Context) (protocol.Entry, error)
}

// Delivered is asked about an entry that the inbox has consumed as it was sent.
type Delivered interface {
	// Refund describes the refund of a deposit that was skipped.
	Refund(ctx context.Context) (*transfer.Transfer, error)
	// Ratio is the one at which the Escrow paid when it credited a payout.
	Ratio(ctx context.Context) (bridge.Ratio, error)
	// Settlements are those of a parked payout, oldest first.
	Settlements(ctx context.Context) ([]Settlement, error)
	// Passage sets what the Forwarder has done with an onward burn, for which it was paid an amount.
	Passage(ctx context.Context, held protocol.Amount, into *transfer.Onward) error
}

// Way is one direction of a route, at the blocks of some Records.
type Way struct {
	bridge.DirectionStatus
	Direction protocol.Direction
	Time      uint64 // of the destination's block
	Route     protocol.Route
	Network   protocol.Network
}

// Sent is an entry of an outbox.
type Sent struct {
	protocol.Entry
	Lane   int
	Number uint64
	Tx     transfer.Tx
	Owner  common.Address // whose tokens moved
	Ref    common.Hash
	Offer  protocol.Offer
	Fee    transfer.OrderFee
}

// Taken is an entry that an inbox consumed. After a forgery or a deep reorg, it is not the one that was sent under its number.
type Taken struct {
	protocol.Entry
	Tx      transfer.Tx
	Outcome protocol.Outcome
	Filler  common.Address // whose fill the delivery took
	// ForwardBy is set if it is an onward burn that was paid to the Forwarder.
	ForwardBy uint64
}

// Facts returns what an entry says by itself.
func (s *Sent) Facts(direction protocol.Direction) transfer.Facts {
	return transfer.Facts{
		ID:    transfer.ID{Direction: direction, Lane: s.Lane, Number: s.Number},
		Entry: s.Entry, Owner: s.Owner, Ref: s.Ref, Source: s.Tx, Offer: s.Offer, OrderFee: s.Fee,
	}
}

// Describe returns the transfer that an entry is. The caller sets AsOf.
func Describe(ctx context.Context, way *Way, sent *Sent, records Records) (transfer.Transfer, error) {
	f, inbox := sent.Facts(way.Direction), &way.Destination
	f.Threshold, f.Paused, f.WindingDown = uint64(inbox.Threshold), inbox.Paused, inbox.WindingDown
	taken, err := records.Taken(ctx)
	switch {
	case err != nil:
	case taken != nil:
		err = addDelivery(ctx, &f, way, taken, records)
	default:
		err = addWait(ctx, &f, way, records)
	}
	if err == nil && sent.Kind == protocol.FastDeposit {
		f.Fill, err = records.Fill(ctx)
	}
	if f.Fill == nil && f.Delivery != nil && f.Delivery.Filler != (common.Address{}) { // The index has pruned a fill that came long before its deposit.
		f.Fill = &transfer.Filling{Filler: f.Delivery.Filler}
	}
	if err != nil {
		return transfer.Transfer{}, err
	}
	return way.Describe(&f), nil
}

// Describe is transfer.Describe, with the names of the route and of an onward burn's last ledger.
func (w *Way) Describe(f *transfer.Facts) transfer.Transfer {
	t := transfer.Describe(*f)
	if t.SetRoute(w.Route); t.Onward != nil {
		last, _ := w.Network.RouteTo(t.Onward.ChainID)
		t.To = last.Name
	}
	return t
}

func addWait(ctx context.Context, f *transfer.Facts, way *Way, records Records) (err error) {
	if f.MarkedVoid, err = records.IsVoid(ctx); err != nil {
		return err
	}
	if f.MarkedVoid && f.Confirmed() {
		f.Repair, f.Copies, err = records.Voided(ctx)
		return err
	}
	if f.Diverged, err = records.HasDiverged(ctx); err != nil || f.Diverged || !f.Confirmed() {
		return err
	}
	if f.Signatures = records.Signatures(ctx); f.Signed() {
		f.Obstacle, err = Obstacle(ctx, way, f.ID.Lane, f.Entry, records)
	}
	return err
}

func addDelivery(ctx context.Context, f *transfer.Facts, way *Way, taken *Taken, records Records) (err error) {
	d := &transfer.Delivery{Entry: taken.Entry, Tx: taken.Tx}
	if f.Delivery = d; taken.Bare() != f.Entry.Bare() {
		return nil
	}
	switch d.Outcome, d.Filler = taken.Outcome, taken.Filler; {
	case d.Outcome == protocol.Voided:
		f.Repair, f.Copies, err = records.Voided(ctx)
	case d.Outcome.Skipped():
		d.Refund, err = records.Refund(ctx)
	case d.Outcome == protocol.Parked:
		settlements, err := records.Settlements(ctx)
		AddDebt(f, settlements)
		return err
	case !f.Entry.Kind.IsDeposit():
		return addPayout(ctx, f, way, taken, records)
	}
	return err
}

func addPayout(ctx context.Context, f *transfer.Facts, way *Way, taken *Taken, records Records) error {
	ratio, err := records.Ratio(ctx)
	d, paid := f.Delivery, ShareOf(ratio, f.Entry.Amount)
	if ratio.IsShared() {
		d.PaidOut = new(paid)
	}
	if err != nil || taken.ForwardBy == 0 {
		return err
	}
	d.Onward, d.IsPastForwarding = &transfer.Onward{ForwardBy: time.Unix(int64(taken.ForwardBy), 0).UTC()}, way.Time > taken.ForwardBy
	return records.Passage(ctx, paid, d.Onward)
}
