package bridge

import (
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Totals are the sums of one ledger's logs. Decode notices a missing Skipped, Offered, Held, NotForwarded or table.
// Nothing notices a missing Filled, Repaid, NotRepaid, FeesPaid, Forwarded or Returned. Every other event in
// TransferTopics changes one of the sums, so comparing them with the contracts' state reveals a missing log:
//
//	Queued, Delivered                           a lane's count and hash, and its value, which leaves void entries out
//	Parked, DebtPaid, DebtStruck, DebtRestored  the sum owed
//	Repaired                                    the epoch
//	Corrected                                   the corrections
//	LossShared                                  the ratio
type Totals struct {
	Outbox, Inbox      [protocol.Lanes]LaneTotal
	Owed               protocol.Amount
	Epoch, Corrections uint64
	Assets, Claims     protocol.Amount // the ratio of a wind-down, or zeros
}

// LaneTotal is a prefix of a lane, and its value.
type LaneTotal struct {
	protocol.Position
	Value protocol.Amount
}

func laneTotalOf(count uint64, hash common.Hash, value *big.Int) LaneTotal {
	return LaneTotal{protocol.Position{Count: count, Hash: hash}, amountOf(value)}
}

// OpeningTotals returns the totals of contracts that have just been deployed. No log tells of the debts that they
// inherit from version 1.
func OpeningTotals(deployment protocol.Deployment, side protocol.Side) (totals Totals) {
	outbox, inbox := deployment.Leg(side.Outbound()).Origin(), deployment.Leg(side.Other().Outbound()).Origin()
	for lane := range protocol.Lanes {
		totals.Outbox[lane].Position, totals.Inbox[lane].Position = outbox[lane], inbox[lane]
	}
	return totals
}

// Totals returns the totals that the contracts themselves report.
func (s Status) Totals(books Books) Totals {
	totals := Totals{
		Owed: amountOf(books.Owed), Epoch: s.Epoch, Corrections: s.Cures - s.Epoch,
		Assets: amountOf(books.Ratio.Assets), Claims: amountOf(books.Ratio.Claims),
	}
	for lane := range protocol.Lanes {
		sent, cursor := s.Outbox[lane], s.Cursors[lane]
		totals.Outbox[lane], totals.Inbox[lane] = laneTotalOf(sent.Count, sent.Hash, sent.Value), laneTotalOf(cursor.Count, cursor.Hash, cursor.Value)
	}
	return totals
}

// Add adds an event to the totals. It fails if the event does not follow the ones before, which means that a log is missing or false.
func (t *Totals) Add(event Event) error {
	switch e := event.Value.(type) {
	case Queued:
		lane := &t.Outbox[e.Lane]
		if e.Before != lane.Position {
			return fmt.Errorf("entry %d of lane %d does not follow the one before", e.Number(), e.Lane)
		}
		*lane = LaneTotal{lane.Extend(e.Entry), lane.Value + e.Amount}
	case Delivery:
		lane := &t.Inbox[e.Lane]
		if e.Before.Position != lane.Position {
			return fmt.Errorf("the delivery up to %d of lane %d does not follow the one before", e.End.Count, e.Lane)
		}
		lane.Position = e.End
		for i, result := range e.Results {
			if result.Outcome != protocol.Voided {
				lane.Value += e.Entries[i].Amount
			}
		}
	case Debt:
		if int64(t.Owed)+e.Change() < 0 {
			return errors.New("more was settled than was owed")
		}
		t.Owed += protocol.Amount(e.Change())
	case Correction:
		t.Corrections++
	case Ratio:
		t.Assets, t.Claims = amountOf(e.Assets), amountOf(e.Claims)
	case Repair:
		t.Epoch++
		for lane, cursor := range e.Cursors {
			// SECURITY: the repair replaces the lane's value, so no later state would reveal a false mark of a void entry.
			if found := e.Previous[lane]; t.Inbox[lane] != laneTotalOf(found.Count, found.Hash, found.Value) {
				return fmt.Errorf("a repair found lane %d elsewhere than its deliveries left it", lane)
			}
			t.Inbox[lane] = laneTotalOf(cursor.Count, cursor.Hash, e.Values[lane])
		}
	}
	return nil
}
