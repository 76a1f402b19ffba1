package sending

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Review is what the ledgers show about some orders of one sender.
type Review struct {
	// Verdicts has one for each order. None is FundsShort or CapsFull, which depend on what else is sent.
	Verdicts []Verdict
	// Transfers has, for each order, the transfer that its reference has sent in a final block. It is nil if there is none, and
	// for one of version 1 that cannot be followed.
	Transfers []*transfer.Transfer
	// RowPayers has, for each order, who has paid its row. It is nil if no order IsRow, or the route's contracts have no rows.
	RowPayers []RowPayer
	// AsOf names the blocks of which this is true.
	AsOf transfer.AsOf
}

// Review judges each of one or more orders by itself, and sends nothing. They must have one direction. It takes about 20 requests
// for 1,000 orders, all at one block, so pass a long list in parts of that size.
func (c *Client) Review(ctx context.Context, from common.Address, orders []Order) (Review, error) {
	if len(orders) == 0 || slices.ContainsFunc(orders, func(o Order) bool { return o.Direction != orders[0].Direction }) {
		return Review{}, reading.Refuse("a review takes one or more orders of one direction")
	}
	asked := make([]reading.Reference, len(orders))
	for i, order := range orders {
		asked[i] = ReferenceOf(order)
	}
	if err := reading.ValidateReferences(orders[0].Direction, asked); err != nil {
		return Review{}, err
	}
	orders = allAsSent(orders)
	return reading.Read(ctx, c.Reader, func(both reading.Views) (Review, error) {
		if err := both.Behind(); err != nil {
			return Review{}, err
		}
		found, err := c.readConditions(ctx, both, nil, orders)
		if err != nil {
			return Review{}, err
		}
		source := both[orders[0].Direction.Source()]
		uses, err := source.LookUpPaidFirst(ctx, reading.ClaimsOf(from, asked))
		if err == nil {
			err = source.MarkFinal(ctx, uses)
		}
		if err == nil && source.Side == protocol.Ashgrove {
			uses, err = both[protocol.Brindle].WithOwnEnds(ctx, uses)
		}
		var payers []RowPayer
		if err == nil {
			payers, err = rowPayers(ctx, source, orders, func(i int) common.Hash { return uses[i].Hash })
		}
		if err == nil && payers != nil {
			err = source.AddFillFees(ctx, uses)
		}
		anywhere := slices.Clone(uses)
		if err == nil && slices.ContainsFunc(orders, func(o Order) bool { return !o.ThisRouteOnly }) {
			err = c.AddElsewhere(ctx, source, anywhere)
		}
		var otherRows []error
		if err == nil {
			otherRows, err = c.rowsPaidElsewhere(ctx, source, orders)
		}
		if err != nil {
			return Review{}, err
		}
		j, verdicts := judgement{conditions: found}, make([]Verdict, len(orders))
		for i, order := range orders {
			if anywhere[i].IsUsed() {
				verdicts[i] = usedVerdict(anywhere[i].Use)
			} else if paid := rowVerdict(payers, i); paid.Err != nil {
				verdicts[i] = paid
			} else if otherRows[i] != nil {
				verdicts[i] = Verdict{Obstacle: ReferenceUsed, Err: otherRows[i]}
			} else if obstacle, err := j.checkAlone(order); err != nil {
				verdicts[i] = Verdict{Obstacle: obstacle, Err: reading.ReasonOf(err)}
			}
		}
		review := Review{verdicts, make([]*transfer.Transfer, len(orders)), payers, both.AsOf()}
		transfers, err := c.TransfersOf(ctx, both, orders[0].Direction, uses)
		type origin struct {
			reading.OwnRef
			tx common.Hash // Version 1 could pay a reference in more than one.
		}
		byOrigin := map[origin]*transfer.Transfer{}
		for i, t := range transfers {
			byOrigin[origin{reading.OwnRef{Owner: t.Sender, Hash: t.Ref}, t.Source.Hash}] = &transfers[i]
		}
		for i, one := range uses {
			if one.Payment != nil {
				review.Transfers[i] = byOrigin[origin{reading.OwnRef{Owner: from, Hash: one.PaidRef()}, one.Payment.Tx}]
			}
		}
		return review, err
	})
}

func usedVerdict(use reading.Use) Verdict {
	return Verdict{Obstacle: ReferenceUsed, Err: &reading.UsedError{Uses: []reading.Use{use}}, Use: &use}
}
