package following

import (
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Brindle's state says whether a payment is filled until its delivery, and that delivery's logs say so afterwards. Unless the window or
// a hint has the fill's own log, that is searched for only when one of them shows that there is one.

// lotFills is what has been read of one lot's fills.
type lotFills struct {
	unpaid *big.Int // the payments that await their deliveries; nil until it is read
	found  []loggedFill
	hinted uint64 // the block that was last read for a hint
}

type loggedFill struct {
	bridge.Filled
	place
}

func (r *records) Fill(ctx context.Context) (*transfer.Filling, error) {
	lot, _ := r.entry.Lot()
	before := place{block: r.Destination.Head.Number + 1}
	if r.result != nil {
		before = r.delivery
	}
	if !r.wasFilled && r.result != nil && r.result.Outcome != protocol.Voided {
		return nil, nil
	}
	offer := &transfer.Offer{Lot: lot.ID, Place: r.entry.Number() - lot.First, Lane: r.entry.Lane}
	if r.isHeld {
		return r.fillOfStray(ctx, offer)
	}
	return r.fillOf(ctx, offer, before, r.wasFilled, r.hints)
}

// lotPlace names a fast deposit under any number.
type lotPlace struct {
	lot   common.Hash
	place uint64
}

// fillOfStray is fillOf for a payment that may have been delivered before a reorg removed or renumbered it.
func (s *Snapshot) fillOfStray(ctx context.Context, offer *transfer.Offer) (*transfer.Filling, error) {
	if s.strayFills[offer.Lane] == nil {
		taken, err := s.readStrayFills(ctx, offer.Lane)
		if err != nil {
			return nil, fmt.Errorf("look for the fills that deliveries took before a reorg: %w", err)
		}
		s.strayFills[offer.Lane] = taken
	}
	return s.fillOf(ctx, offer, place{block: s.Destination.Head.Number + 1}, s.strayFills[offer.Lane][lotPlace{offer.Lot, offer.Place}], Hints{})
}

// readStrayFills finds the fills that a lane's deliveries have taken since it left the outbox. Its cost grows with the incident.
func (s *Snapshot) readStrayFills(ctx context.Context, lane int) (map[lotPlace]bool, error) {
	taken, tip := map[lotPlace]bool{}, s.Outbox.Sent()[lane]
	for at := s.Inbox.Consumed()[lane]; at.Count > 0 && at != tip; {
		if at.Count < tip.Count {
			if sent, err := s.sentThrough(ctx, lane, at.Count); err != nil || sent.Position == at {
				return taken, err
			}
		}
		run, _, err := s.findDelivery(ctx, lane, at.Count, 0, s.Inbox.Epoch)
		if err != nil {
			return nil, err
		}
		for number := run.First(); number <= at.Count; number++ {
			if lot, _ := run.Entry(number).Lot(); run.Results[number-run.First()].Filler != (common.Address{}) {
				taken[lotPlace{lot.ID, number - lot.First}] = true
			}
		}
		at = run.Before.Position
	}
	return taken, nil
}

// fillOf returns the last fill of a payment before some place on Brindle. exists means that there is known to be one.
func (s *Snapshot) fillOf(ctx context.Context, offer *transfer.Offer, before place, exists bool, hints Hints) (*transfer.Filling, error) {
	v, logs, bit, lot := s.Destination, &s.windows[inbox], int(offer.Place), s.fills[offer.Lot]
	if lot == nil {
		lot = &lotFills{found: logs.fillsOf(offer.Lot)}
		s.fills[offer.Lot] = lot
	}
	pays := func(fill loggedFill) bool { return fill.Paid.Bit(bit) == 1 && (!exists || before.isAfter(fill.place)) }
	take := func(log *types.Log) (isIt bool, _ error) {
		filled, err := bridge.ParseFilled(log)
		if fill := (loggedFill{filled, placeOf(log)}); err == nil && pays(fill) {
			lot.found = append(lot.found, fill)
			return true, nil
		}
		return false, err
	}
	query, last := reading.Filter(v.Ends(), bridge.FilledTopic, offer.Lot), min(v.Head.Number, before.block)
	if at := hints.FilledIn; !slices.ContainsFunc(lot.found, pays) && at != lot.hinted && s.Inbox.RepairedAt < at && at <= last {
		logged, err := v.RPC.Logs(ctx, reading.Between(query, at, at))
		for i := 0; i < len(logged) && err == nil; i++ {
			_, err = take(&logged[i])
		}
		if err != nil {
			return nil, v.Named(err)
		} else if !slices.ContainsFunc(lot.found, pays) {
			lot.hinted = at
		}
	}
	if !slices.ContainsFunc(lot.found, pays) {
		if !exists && logs.hasAllAfter(hints.UnsentAt) {
			return nil, nil
		} else if !exists {
			if isFilled, err := s.awaitsRepayment(ctx, offer); err != nil || !isFilled {
				return nil, err
			}
			last = v.Head.Number
		}
		if err := v.SearchBack(ctx, query, last, take); err != nil {
			return nil, fmt.Errorf("a filler has paid lot %s, but its transaction was not found: %w", offer.Lot, err)
		}
	}
	fill := lot.found[slices.IndexFunc(lot.found, pays)]
	if !before.isAfter(fill.place) { // It paid a deposit that had been passed over as void.
		return nil, nil
	}
	return &transfer.Filling{Filler: fill.Filler, Tx: s.destinationTx(fill.tx, fill.block, offer.Lane)}, nil
}

// awaitsRepayment asks the state whether a payment has a fill that no delivery has taken.
func (s *Snapshot) awaitsRepayment(ctx context.Context, offer *transfer.Offer) (bool, error) {
	v, lot := s.Destination, s.fills[offer.Lot]
	if lot.unpaid == nil {
		fill, err := v.FillOf(ctx, v.Head.Hash, offer.Lot)
		if err != nil {
			return false, v.Named(err)
		}
		lot.unpaid = fill.Unpaid
	}
	return lot.unpaid.Bit(int(offer.Place)) == 1, nil
}

// addUnbackedFill adds its fill to a fast deposit that a reorg has removed, unless another transaction has made the same deposit.
func (tr *tracer) addUnbackedFill(ctx context.Context, reorged, was *transfer.Transfer) error {
	if was.Offer == nil {
		return nil
	}
	s, err := tr.snapshot(ctx, protocol.Deposits)
	if err != nil {
		return err
	}
	if reorged.PaidBy != (common.Hash{}) {
		other, err := receiptOf(ctx, s.Source, reorged.PaidBy)
		if err != nil || slices.ContainsFunc(other.events, func(event bridge.Event) bool {
			queued, _ := event.Value.(bridge.Queued)
			lot, _ := queued.Lot()
			return lot.ID == was.Offer.Lot
		}) {
			return err
		}
	}
	fill, err := s.fillOfStray(ctx, was.Offer)
	if fill != nil {
		reorged.Kind, reorged.Sender, reorged.Recipient, reorged.Amount, reorged.Offer = was.Kind, was.Sender, was.Recipient, was.Amount, was.Offer
		reorged.SetFill(*fill)
	}
	return err
}
