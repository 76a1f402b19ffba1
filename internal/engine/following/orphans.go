package following

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// ErrUnrepaired means that a ledger has carried out entries which the other does not have, so a payment that is in no block may have been made.
var ErrUnrepaired = errors.New("the ledgers disagree about what has been sent, so the bridge needs a repair first, unless the nodes lag")

// Orphan is a transfer that was carried out, and that its source does not have. A repair lets it stand.
type Orphan struct {
	From    common.Address // or zero for a burn, whose entry names no sender
	To      common.Address
	Amount  protocol.Amount
	Outcome protocol.Outcome
	Tx      common.Hash // on the destination
	Number  uint64      // in its lane
	Kept    uint64      // Its repair took back none of the lane's entries up to this number.
}

// payer is zero where the entry does not say whose tokens moved.
func (e *rewound) payer() common.Address {
	if e.Kind.IsOnward() {
		return common.Address{}
	}
	return e.RefundTo()
}

// Orphans is what the repairs since some block have left.
type Orphans struct {
	// List has those of each lane in the order in which they were sent.
	List []Orphan
	// RepairedAt is the source's block of the last repair, or its newest if it has yet to run its part. End is the sender's last link by then.
	RepairedAt uint64
	End        reading.ChainEnd
}

// checkRepaired returns ErrUnrepaired unless the inbox has consumed a prefix of the outbox.
func (s *Snapshot) checkRepaired(ctx context.Context) error {
	for lane := range protocol.Lanes {
		sent, consumed := s.Outbox.Sent()[lane], s.Inbox.Consumed()[lane]
		if consumed.Count < sent.Count {
			run, err := s.outboxLogs[lane].Find(ctx, consumed.Count+1, 0)
			if err != nil {
				return err
			}
			sent = run.At(consumed.Count).Position
		}
		if sent != consumed {
			return ErrUnrepaired
		}
	}
	return nil
}

// Orphans reads the repairs since a block of a sender's ledger, or returns ErrUnrepaired. Its cost grows with their incidents.
func (c *Follower) Orphans(ctx context.Context, source protocol.Side, sender common.Address, after uint64) (Orphans, error) {
	return reading.Read(ctx, c.Reader, func(both reading.Views) (found Orphans, _ error) {
		s, err := c.TakeSnapshot(ctx, source.Outbound(), both)
		if err = cmp.Or(both.Behind(), err); err == nil {
			err = s.checkRepaired(ctx)
		}
		if err != nil || s.Inbox.Epoch == 0 {
			return found, err
		}
		repairs, err := s.repairsSince(ctx, after)
		if err != nil || len(repairs) == 0 {
			return found, err
		}
		if found.RepairedAt = s.Outbox.RepairedAt; found.RepairedAt <= after {
			found.RepairedAt = s.Source.Head.Number
		}
		for lane := range protocol.Lanes {
			left, err := s.orphansOf(ctx, repairs, lane)
			if err != nil {
				return found, err
			}
			for _, e := range left {
				if e.Kind != protocol.Refund {
					found.List = append(found.List, Orphan{e.payer(), e.Recipient, e.Amount, e.Outcome, e.Tx, e.number, e.kept})
				}
			}
		}
		state, _ := s.Source.State(ctx) // The snapshot has read it.
		if found.End, err = s.Source.LastLink(ctx, sender); err == nil {
			found.End, err = s.Source.LastLinkBy(ctx, state, sender, found.RepairedAt, found.End)
		}
		return found, err
	})
}

// OrphansSince returns the orphans of the repairs since a time, or ErrUnrepaired, even if nobody has paused the bridge yet.
func (c *Follower) OrphansSince(ctx context.Context, source protocol.Side, since time.Time) ([]Orphan, error) {
	return reading.Read(ctx, c.Reader, func(both reading.Views) (found []Orphan, _ error) {
		s, err := c.TakeSnapshot(ctx, source.Outbound(), both)
		if err == nil {
			err = cmp.Or(both.Behind(), s.checkRepaired(ctx))
		}
		if err != nil {
			return nil, err
		}
		repairs, err := s.repairsFrom(ctx, since)
		for lane := 0; lane < protocol.Lanes && len(repairs) > 0 && err == nil; lane++ {
			var left []rewound
			left, err = s.orphansOf(ctx, repairs, lane)
			for _, e := range left {
				if e.Kind != protocol.Refund {
					found = append(found, Orphan{From: e.payer(), To: e.Recipient, Amount: e.Amount, Outcome: e.Outcome, Tx: e.Tx, Number: e.number, Kept: e.kept})
				}
			}
		}
		return found, err
	})
}

// repairsSince returns the destination's repairs since the time of a block of the source, oldest first.
func (s *Snapshot) repairsSince(ctx context.Context, block uint64) ([]repair, error) {
	since, err := s.Source.Header(ctx, block)
	if err != nil {
		return nil, err
	}
	return s.repairsFrom(ctx, time.Unix(int64(since.Time), 0))
}

// repairsFrom returns the destination's repairs from a time on, oldest first.
func (s *Snapshot) repairsFrom(ctx context.Context, since time.Time) (repairs []repair, _ error) {
	for next, block := s.Inbox.Epoch, s.Inbox.RepairedAt; next > 0; next-- {
		if at, err := s.Destination.Header(ctx, block); err != nil || int64(at.Time) < since.Unix() { // The nodes may lack its logs.
			return repairs, err
		}
		r, err := s.repairOf(ctx, next-1)
		if err != nil {
			return nil, err
		}
		repairs, block = slices.Insert(repairs, 0, r), r.PreviousRepairAt
	}
	return repairs, nil
}

// orphansOf returns what some repairs have rewound in a lane, less one equal entry for each that they have voided.
func (s *Snapshot) orphansOf(ctx context.Context, repairs []repair, lane int) (all []rewound, _ error) {
	voided, isCounted := map[protocol.Entry]int{}, map[transfer.ID]bool{}
	for i := range repairs {
		r := &repairs[i]
		entries, err := s.rewoundIn(ctx, *r, lane)
		if err != nil {
			return nil, err
		}
		all = append(all, entries...)
		for _, id := range r.voidsAhead(lane) {
			entry, err := s.Entry(ctx, lane, id.Number, 0)
			if err != nil {
				return nil, err
			}
			if !isCounted[id] {
				isCounted[id] = true
				voided[likeness(entry.Entry)]++
			}
		}
	}
	return slices.DeleteFunc(all, func(e rewound) bool {
		if e.Outcome == protocol.Voided {
			return true
		}
		voided[likeness(e.Entry)]--
		return voided[likeness(e.Entry)] >= 0
	}), nil
}

// voidsAhead returns the entries of a lane that a repair marks as void, beyond the cursor that it sets.
func (r *repair) voidsAhead(lane int) (ids []transfer.ID) {
	for _, word := range r.Voids {
		for bit := range word.Bits.BitLen() {
			if number := word.Chunk*protocol.ChunkSize + uint64(bit) + 1; int(word.Lane) == lane && word.Bits.Bit(bit) == 1 && number > r.Cursors[lane].Count {
				ids = append(ids, transfer.ID{Lane: lane, Number: number})
			}
		}
	}
	return ids
}
