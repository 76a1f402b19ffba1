package api

import (
	"cmp"
	"math/big"
	"time"

	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// presenter turns what one snapshot found into the API's types.
type presenter struct {
	*server
	blocks    index.Tips
	forecasts [2]*forecast          // by source, once needed
	seconds   map[uint64]*presenter // of the routes by which onward burns go on, by chain ID
}

func (s *server) newPresenter(tips index.Tips) *presenter {
	return &presenter{server: s, blocks: tips, seconds: map[uint64]*presenter{}}
}

func (p *presenter) event(c index.Change) Event {
	event := Event{ID: c.ID, Type: string(c.Kind), Route: p.route.Name, Ledger: c.Side.String(), LedgerName: p.route.Ledger(c.Side), Block: c.Block, BlockHash: c.BlockHash}
	if !p.route.IsFirst { // Routes share the home ledger's blocks and transactions.
		event.ID = p.route.Name + "-" + c.ID
	}
	if c.Transfer != nil {
		event.Transfer = new(p.present(c.Transfer))
	} else {
		event.Through, event.Hashes, event.FinalBlocks = new(c.Through), c.Hashes, new(c.Final)[:]
	}
	return event
}

// present renders a transfer together with its expected delivery time.
func (p *presenter) present(t *index.Transfer) Transfer {
	shown := p.render(t)
	if t.Onward == nil {
		shown.ExpectedAt = p.delivery(cmp.Or(t.Refund, &t.Transfer))
	} else if !t.Ended() {
		p.foresee(t, &shown)
	}
	if t.Refund != nil {
		shown.Refund.ExpectedAt = shown.ExpectedAt
	}
	return shown
}

// delivery returns when one leg should be delivered, or zero if it is not on its way or that cannot be predicted.
func (p *presenter) delivery(leg *transfer.Transfer) time.Time {
	if leg.Stage != transfer.Confirming && leg.Stage != transfer.Signing && leg.Stage != transfer.Ready {
		return time.Time{}
	}
	return p.forecastOf(leg.Direction).delivery(leg)
}

func (p *presenter) forecastOf(direction protocol.Direction) *forecast {
	source := direction.Source()
	if p.forecasts[source] == nil {
		p.forecasts[source] = new(p.forecast(direction, p.blocks))
	}
	return p.forecasts[source]
}

func (s *server) render(t *index.Transfer) Transfer {
	labelled := *t
	labelled.To = s.routes.network.Label(t.To)
	shown := Transfer{
		Stage: t.Stage, Reason: t.Reason, Explanation: labelled.Explain(s.contracts), Final: t.Final(), IsLate: t.IsLate, Route: t.Route, Direction: t.Direction,
		ID: textOf(t.ID), Kind: t.Kind, Sender: t.Sender, Recipient: t.Recipient, Amount: t.Amount, FeeWei: weiOf(t.FeeWei), Ref: t.Ref, Numbered: t.Numbered,
		Deadline: t.Deadline, Signatures: t.Signatures, Skipped: t.Skipped, Void: t.Void, PaidBy: t.PaidBy, Debt: t.Debt, PaidOut: t.PaidOut, IsVersion1: t.Version1,
		OrderFee: t.OrderFee, Offer: t.Offer, To: t.To, RefundTo: t.RefundTo, FirstLeg: textOf(t.FirstLeg),
		Source: *s.renderTx(t.Direction.Source(), &t.Source), Destination: s.renderTx(t.Direction.Destination(), t.Destination),
	}
	if t.Refund != nil {
		shown.Refund = new(s.render(&index.Transfer{Transfer: *t.Refund, IsLate: t.IsLate}))
	}
	if f := t.Fill; f != nil {
		shown.Fill = &Fill{f.Filler, f.Fee, f.Received, *s.renderTx(protocol.Brindle, &f.Tx), f.Final, f.Outcome}
	}
	if o := t.Onward; o != nil {
		shown.Onward = &Onward{ChainID: o.ChainID, ForwardBy: o.ForwardBy, Forwarded: s.renderTx(protocol.Ashgrove, o.Forwarded), Returned: s.renderTx(protocol.Ashgrove, o.Returned)}
		if leg := o.Deposit; leg != nil {
			shown.Onward.Deposit, shown.Onward.AsOf = new(s.routes.servers[leg.Route].render(&index.Transfer{Transfer: *leg, IsLate: t.IsLate})), &SecondAsOf{leg.AsOf}
		}
	}
	return shown
}

func textOf(id transfer.ID) string {
	if !id.Valid() {
		return ""
	}
	return id.String()
}

func (s *server) renderTx(side protocol.Side, tx *transfer.Tx) *Tx {
	if tx == nil {
		return nil
	}
	return &Tx{side.String(), s.route.Ledger(side), tx.Hash, tx.Block, tx.Time, tx.Confirmations}
}

func weiOf(fee *big.Int) string {
	if fee == nil {
		return ""
	}
	return fee.String()
}
