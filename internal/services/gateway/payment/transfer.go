package payment

import (
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// ProgressOf puts a transfer in a payment's terms. It may leave out the reason's message.
func ProgressOf(t *transfer.Transfer) payments.Progress {
	p := payments.Progress{
		Status: payments.Sent, Reason: payments.Reason{Code: string(t.Reason)}, Transfer: t.ID,
		Source: payments.Tx{Hash: t.Source.Hash, Block: t.Source.Block}, PaidOut: t.PaidOut, AsOf: t.AsOf,
	}
	leg := lastLeg(t)
	last := leg.Leg().Destination
	if leg != t {
		p.SecondLeg = payments.SecondLeg{Transfer: leg.ID, Source: payments.Tx{Hash: leg.Source.Hash, Block: leg.Source.Block}}
	} else if t.Onward != nil && !t.Onward.ForwardBy.IsZero() { // Its delivery has paid only the Forwarder.
		last = t.Onward.Returned
	}
	if last != nil {
		p.Destination = payments.Tx{Hash: last.Hash, Block: last.Block}
	}
	if t.OrderFee != nil {
		p.FeePaid = t.OrderFee.Amount
	}
	switch isPaid := t.Stage == transfer.Minted || t.Stage == transfer.Released || t.Stage == transfer.Arrived; {
	case t.Fill != nil && t.Stage != transfer.Pending:
		return filled(p, t)
	case t.Stage == transfer.Pending:
		return payments.Progress{Status: payments.Sending, AsOf: t.AsOf}
	case isPaid && t.Final():
		p.Status = payments.Succeeded
	case isPaid:
		p.Status = payments.Delivered
	case t.Stage == transfer.Owed && (t.Refund != nil || t.Onward != nil):
		p.Status, p.Reason.Code = payments.Owed, "sender_blocked"
	case t.Stage == transfer.Owed:
		p.Status, p.Reason.Code = payments.Owed, "recipient_blocked"
	case t.Stage == transfer.Voided && t.Final():
		p.Status, p.Reason.Code = payments.Voided, "void_"+string(t.Void.Outcome)
	case t.Stage == transfer.Voided:
		p.Reason.Code = string(transfer.ForRepair)
	case t.Stage == transfer.Refunded && t.Final():
		p.Status, p.Reason.Code = payments.Refunded, refundCodes[leg.Skipped]
	case t.Stage == transfer.Refunding || t.Stage == transfer.Refunded:
		p.Reason.Code = string(transfer.Refunding)
	case t.Stage == transfer.Held && !t.Source.Confirmations.Reached(): // Nodes that lag by a block look like that too.
		p.Reason = payments.Reason{Code: string(transfer.ForDepth), Message: forDepth}
	}
	return p
}

var refundCodes = map[transfer.SkipCause]string{
	transfer.RecipientRefused: "recipient_refused", transfer.DeadlinePassed: "deadline_passed", "": "not_forwarded",
}

// lastLeg returns the deposit that carries an onward transfer on, or else the transfer itself.
func lastLeg(t *transfer.Transfer) *transfer.Transfer {
	if t.Onward != nil && t.Onward.Deposit != nil {
		return t.Onward.Deposit
	}
	return t
}

// filled is ProgressOf for a transfer whose recipient a filler has paid.
//
// SECURITY: it succeeds even if its deposit comes back, since "refunded" would have the company pay again.
func filled(p payments.Progress, t *transfer.Transfer) payments.Progress {
	fill := t.Fill
	p.Fill = payments.Fill{Filler: fill.Filler, Fee: fill.Fee, Received: fill.Received, Tx: payments.Tx{Hash: fill.Tx.Hash, Block: fill.Tx.Block}, Final: fill.Final}
	if p.Status, p.Reason = payments.Delivered, (payments.Reason{}); t.Final() && fill.Final && t.Stage != transfer.Owed {
		p.Status = payments.Succeeded
	}
	if t.Stage != transfer.Repaid && t.Stage != transfer.Minted {
		p.Destination = payments.Tx{}
		if p.Status == payments.Succeeded {
			p.Destination, p.Reason = p.Fill.Tx, notRepaid
		}
	}
	return p
}

// FilledAndDropped is the end of a payment that a filler has made, and whose deposit no block has or will have. The blocks are final ones.
func FilledAndDropped(fill sending.Fill, asOf transfer.AsOf) payments.Progress {
	tx := payments.Tx{Hash: fill.Tx, Block: fill.Block}
	return payments.Progress{
		Status: payments.Succeeded, Destination: tx, AsOf: asOf, Fill: payments.Fill{Filler: fill.Filler, Fee: fill.Fee, Received: fill.Received, Tx: tx, Final: true},
		Reason: payments.Reason{Code: notRepaid.Code, Message: "A filler has paid the recipient. A reorg then dropped the deposit, which could not be sent again, and did not repay the filler."},
	}
}

var notRepaid = payments.Reason{Code: "filler_not_repaid", Message: "A filler has paid the recipient. The deposit was then refunded or voided, and did not repay the filler."}

const (
	forDepth  = "It is waiting for confirmations."
	forQuorum = "It is waiting for the signers."
)

// Explain is the message that ProgressOf leaves out. It is the transfer's own, without the counts, which would be out of date a block later.
func Explain(t *transfer.Transfer, d *protocol.Deployment) string {
	switch {
	case lastLeg(t).Refund != nil && !t.Ended():
		return "It was not minted, and is on its way back to its sender."
	case t.Reason == transfer.ForDepth:
		return forDepth
	case t.Reason == transfer.ForQuorum:
		return forQuorum
	}
	return t.Explain(*d)
}
