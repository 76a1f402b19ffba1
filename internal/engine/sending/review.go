package sending

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/reading"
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
		source := both[orders[0].Direction.Source()]
		uses, err := source.LookUpPaidFirst(ctx, reading.ClaimsOf(from, asked))
		if err == nil {
			err = source.MarkFinal(ctx, uses)
		}
		if err == nil && slices.ContainsFunc(orders, func(o Order) bool { return o.IsRow }) {
			err = source.AddFillFees(ctx, uses)
		}
		if err != nil {
			return Review{}, err
		}
		// The caller may only want to know what has been paid. Sending makes the other checks.
		judge := c.Skipping(skipStop | skipMeans | skipFills | skipLost | skipLastLedger)
		found, verdicts, err := judge.judge(ctx, source, both[orders[0].Direction.Destination()], docket{from: from, orders: orders, claims: uses})
		if i := slices.IndexFunc(verdicts, Verdict.IsDoubtful); i >= 0 {
			err = verdicts[i].Err
		}
		if err != nil {
			return Review{}, err
		}
		review := Review{verdicts, make([]*transfer.Transfer, len(orders)), found.rowPayers, both.AsOf()}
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
