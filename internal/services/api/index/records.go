package index

import (
	"context"
	"database/sql"
	"fmt"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/gather"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// records implements gather.Records for one entry, from the index. Its queries have the context of the snapshot.
type records struct {
	*Snapshot
	entry *Sent
	inbox protocol.Side
	// delivery is set by Taken if the entry was delivered as it was sent.
	delivery *Consumed

	// These are what the description has no place for.
	isRefundLate bool
	isUnknown    bool // what became of a debt of version 1
	isLegLate    bool
	isLegPruned  bool // by the second route's index
}

func (s *Snapshot) way(source protocol.Side) *gather.Way {
	if s.ways[source] == nil {
		s.ways[source] = &gather.Way{
			DirectionStatus: s.Tips.Status(source.Outbound()), Direction: source.Outbound(), Time: s.Tips[source.Other()].Time,
			Route: s.store.route, Network: s.store.network,
		}
	}
	return s.ways[source]
}

func (r *records) id() transfer.ID {
	return transfer.ID{Direction: r.inbox.Inbound(), Lane: r.entry.Lane, Number: r.entry.Number}
}

func (r *records) Taken(context.Context) (*gather.Taken, error) {
	if r.isRewound(r.inbox, r.entry.Lane, r.entry.Number) {
		return nil, nil
	}
	c, err := r.consumed(r.inbox, r.entry.Lane, r.entry.Number)
	if c == nil {
		return nil, err
	}
	if c.Bare() == r.entry.Bare() {
		r.delivery = c
	}
	return &gather.Taken{Entry: c.Entry, Tx: r.txAt(c.Place, c.Lane), Outcome: c.Outcome, Filler: c.Filler, ForwardBy: c.ForwardBy}, nil
}

// end is the key of the entry's delivery, or else the one after all of the inbox's.
func (r *records) end() Pos {
	if r.delivery == nil {
		return endOf(r.inbox)
	}
	return r.delivery.Pos
}

var selectRewound = prepare(`SELECT DISTINCT tx, outcome FROM @rewound
	WHERE recipient = $1 AND sender = $2 AND amount = $3 AND kind = $4 AND repair > $5 AND repair < $6`)

func (r *records) Voided(context.Context) (_ transfer.Tx, copies []transfer.Copy, _ error) {
	e := r.entry
	lastDelivery, repair, err := r.voidedBy(e.Lane, e.Number, r.end())
	if lastDelivery != 0 {
		copies, err = selectAll(r.session, selectRewound, func(rows *sql.Rows) (c transfer.Copy, err error) {
			err = rows.Scan(&c.Tx, &c.Outcome)
			return c, err
		}, e.Recipient[:], e.RefundTo().Bytes(), int64(e.Amount), int64(e.Kind), lastDelivery, repair)
	}
	return r.txAt(Place{Pos: repair}, protocol.Lanes-1), copies, err
}

func (r *records) Fill(context.Context) (*transfer.Filling, error) {
	fill, err := r.fillOf(r.entry, r.end())
	if fill == nil {
		return nil, err
	}
	return &transfer.Filling{Filler: fill.Filler, Tx: r.txAt(fill.Place, r.entry.Lane)}, nil
}

func (r *records) IsVoid(context.Context) (bool, error) {
	return r.isVoid(r.inbox, r.entry.Lane, r.entry.Number)
}

func (r *records) HasDiverged(context.Context) (bool, error) {
	return r.hasDiverged(r.inbox.Other(), r.entry.Lane)
}

func (r *records) Signatures(context.Context) uint64 { return r.Snapshot.Signatures(r.id()) }

func (r *records) Books(context.Context) (gather.Books, error) { return r.Tips[r.inbox].books(), nil }

func (r *records) Due(context.Context) (protocol.Amount, error) {
	before, err := r.valueBefore(r.entry)
	return before + r.entry.Amount - r.Tips[r.inbox].Totals.Inbox[r.entry.Lane].Value, err
}

func (r *records) Front(context.Context) (protocol.Entry, error) {
	source, lane := r.inbox.Other(), r.entry.Lane
	number := r.Tips[r.inbox].Totals.Inbox[lane].Count + 1
	front, err := r.sent(source, lane, number)
	if front == nil {
		return protocol.Entry{}, lacks(err, fmt.Sprintf("entry %d of lane %d of %s", number, lane, source))
	}
	return front.Entry, nil
}

func (r *records) Refund(context.Context) (*transfer.Transfer, error) {
	refund, err := r.byID(transfer.ID{Direction: protocol.Payouts, Lane: r.entry.Lane, Number: r.delivery.Refund})
	if refund == nil {
		return nil, lacks(err, "the refund of "+r.id().String())
	}
	r.isRefundLate = refund.IsLate
	return &refund.Transfer, nil
}

// lacks returns the error of a query that found nothing where it must.
func lacks(err error, what string) error {
	if err != nil {
		return err
	}
	return fmt.Errorf("the index lacks %s; rebuild it as docs/running-the-api.md says", what)
}

func (r *records) Ratio(context.Context) (bridge.Ratio, error) { return r.ratioAt(r.delivery.Pos) }

func (r *records) Settlements(context.Context) (settlements []gather.Settlement, err error) {
	settlements, r.isUnknown, err = r.settlementsTo(*r.delivery)
	return settlements, err
}
