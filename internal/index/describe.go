package index

import (
	"fmt"
	"iter"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
)

// Transfer is the client's account of a transfer, and its times.
type Transfer struct {
	client.Transfer
	SentAt, DeliveredAt time.Time
	// Back is Refund, with its times.
	Back *Transfer
}

var (
	selectConsumed = prepare("SELECT " + consumedColumns + " FROM consumed WHERE side = $1 AND lane = $2 AND number = $3 ORDER BY pos DESC LIMIT 1")
	selectAfter    = prepare("SELECT " + sentColumns + " FROM sent WHERE side = $1 AND lane = $2 AND number > $3 ORDER BY number LIMIT 256")
	selectDebt     = prepare("SELECT pos, tx, time, paid FROM debts WHERE pos = $1")
	selectVoids    = prepare("SELECT bits FROM voids WHERE side = $1 AND lane = $2 AND word = $3 ORDER BY pos DESC LIMIT 1")
)

// describe joins an outbox's entry with what the other ledger has done about it.
func (s *Snapshot) describe(row found) (*Transfer, error) {
	source := row.Pos.Side()
	t := &Transfer{Transfer: client.Transfer{
		Direction: source.Outbound(), Kind: row.Kind.String(),
		Sender: row.Sender, Recipient: row.Recipient, Amount: row.Amount, Ref: row.Ref,
	}}
	if row.orphaned {
		t.Stage, t.Reason, t.Source.Hash = client.Reorged, client.ForBlock, row.Tx
		return t, nil
	}
	inbox := s.Tips[source.Other()].State
	t.ID = client.ID{Direction: t.Direction, Lane: row.Lane, Number: row.Number}
	t.Source, t.SentAt = s.txAt(row.Place, row.Lane)
	t.Signatures.Need = uint64(inbox.Threshold)
	if row.Kind == protocol.Deposit {
		t.Deadline = Clock(row.Detail)
	}

	// What a repair has rewound is to be consumed again, whatever happened under its number before.
	if rewound := inbox.Epoch > 0 && row.Number > inbox.Cursors[row.Lane].Count; !rewound {
		consumed, err := selectAll(s.session, selectConsumed, scanConsumed, source.Other(), row.Lane, int64(row.Number))
		if err != nil {
			return nil, err
		}
		if len(consumed) > 0 {
			return t, s.describeEnd(t, row.Sent, consumed[0])
		}
	}
	return t, s.describeWait(t, row.Sent)
}

// Clock converts a ledger's time.
func Clock(unix uint64) time.Time { return time.Unix(int64(unix), 0).UTC() }

func (s *Snapshot) txAt(place Place, lane int) (client.Tx, time.Time) {
	tip, block := s.Tips[place.Pos.Side()], place.Pos.Block()
	depth := tip.State.Depths[lane]
	return client.Tx{Hash: place.Tx, Block: block, Confirmations: client.Progress{Have: min(tip.Number-block+1, depth), Need: depth}}, Clock(place.Time)
}

func (s *Snapshot) describeEnd(t *Transfer, sent Sent, consumed Consumed) error {
	// SECURITY: a consumed number is no payment. After a forgery or a too-deep reorg it was somebody else's.
	if consumed.Entry != sent.Entry {
		t.SetDisplaced()
		return nil
	}
	t.Signatures.Have, t.Destination = t.Signatures.Need, new(client.Tx)
	*t.Destination, t.DeliveredAt = s.txAt(consumed.Place, sent.Lane)
	switch {
	case consumed.Outcome == Credited && sent.Kind == protocol.Deposit:
		t.Stage = client.Minted
	case consumed.Outcome == Credited:
		t.Stage = client.Released
	case consumed.Outcome == Voided:
		t.Stage = client.Voided
	case consumed.Outcome == Parked:
		return s.describeDebt(t, consumed)
	default:
		return s.describeRefund(t, consumed)
	}
	return nil
}

func (s *Snapshot) describeDebt(t *Transfer, parked Consumed) error {
	if t.Stage = client.Owed; parked.Settled == 0 {
		return nil
	}
	var debt Debt
	if _, err := s.scan(selectDebt, []any{parked.Settled}, &debt.Pos, &debt.Tx, &debt.Time, &debt.Paid); err != nil {
		return err
	}
	if t.Stage = client.Voided; debt.Paid {
		t.Stage = client.Released
		*t.Destination, t.DeliveredAt = s.txAt(debt.Place, parked.Lane)
	}
	return nil
}

func (s *Snapshot) describeRefund(t *Transfer, skipped Consumed) (err error) {
	if t.Back, err = s.ByID(client.ID{Direction: protocol.Payouts, Lane: skipped.Lane, Number: skipped.Refund}); err != nil {
		return err
	}
	if t.Back == nil {
		return fmt.Errorf("the index lacks the refund of %s; delete it, and it will be rebuilt", t.ID)
	}
	if t.Skipped = client.RecipientRefused; skipped.Outcome == Expired {
		t.Skipped = client.DeadlinePassed
	}
	t.SetRefund(t.Back.Transfer)
	return nil
}

func (s *Snapshot) describeWait(t *Transfer, sent Sent) (err error) {
	destination := sent.Pos.Side().Other()
	inbox := s.Tips[destination].State
	if inbox.Epoch > 0 {
		var marks common.Hash
		if _, err := s.scan(selectVoids, []any{destination, sent.Lane, int64(sent.Number / 256)}, &marks); err != nil {
			return err
		}
		if marks.Big().Bit(int(sent.Number%256)) == 1 {
			t.Stage = client.Voided
			return nil
		}
	}
	return t.SetWait(inbox.Paused, func() uint64 { return s.signatures(t.ID) }, func() (client.Reason, error) { return s.obstacle(sent) })
}

// obstacle tells what keeps a signed entry from the inbox.
func (s *Snapshot) obstacle(sent Sent) (_ client.Reason, err error) {
	source := sent.Pos.Side()
	inbox := s.Tips[source.Other()].State
	cursor, front := inbox.Cursors[sent.Lane], &s.fronts[source][sent.Lane]
	if *front == nil {
		if *front, err = s.sent(source, sent.Lane, cursor.Count+1); err != nil {
			return "", err
		}
	}
	switch {
	case *front == nil || (*front).Previous != fingerprint(cursor.Hash):
		return client.ForRepair, nil
	case inbox.TokenStopped:
		return client.ForToken, nil
	}

	reach := &s.reaches[source][sent.Lane]
	if *reach == nil {
		last, err := s.Tips.Flow(source.Outbound()).Reach(sent.Lane, s.amountsAfter(source, sent.Lane, cursor.Count))
		if err != nil {
			return "", err
		}
		*reach = &last
	}
	if sent.Number > **reach {
		return client.ForCap, nil
	}
	return client.ForDelivery, nil
}

// amountsAfter yields the amounts of a lane's entries after a number.
func (s *Snapshot) amountsAfter(side Side, lane int, number uint64) iter.Seq2[protocol.Amount, error] {
	return func(yield func(protocol.Amount, error) bool) {
		for after := number; ; {
			rows, err := selectAll(s.session, selectAfter, scanSent, side, lane, int64(after))
			if err != nil {
				yield(0, err)
			}
			if err != nil || len(rows) == 0 {
				return
			}
			for _, row := range rows {
				if after = row.Number; !yield(row.Amount, nil) {
					return
				}
			}
		}
	}
}
