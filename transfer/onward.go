package transfer

import (
	"cmp"
	"time"
)

// Onward is the way of an onward burn from Ashgrove to its last ledger. The burn's delivery pays the first route's Forwarder.
// From there it either goes on as a deposit of the second route, or is paid to its refund address.
type Onward struct {
	ChainID uint64 `json:"chain_id"` // of the last ledger
	// ForwardBy is the last time at which it can go on. It is zero unless the Forwarder was paid.
	ForwardBy time.Time `json:"forward_by,omitzero"`
	// Forwarded is the transaction on Ashgrove that sent it on, and Returned the one in which the Forwarder paid its refund address.
	Forwarded *Tx `json:"forwarded,omitempty"`
	Returned  *Tx `json:"returned,omitempty"`
	// Deposit is the second leg, which has its own route, ID and AsOf. It is nil until Forwarded, and while the reason is ForRoute.
	Deposit *Transfer `json:"deposit,omitempty"`
}

func (o *Onward) isFinal() bool {
	if o.Deposit != nil {
		return o.Deposit.Final() && o.Forwarded.Confirmations.Reached()
	}
	return o.Returned == nil || o.Returned.Confirmations.Reached()
}

// setOnward decides the stage of an onward burn that was paid to the Forwarder.
func (t *Transfer) setOnward(d *Delivery) {
	o := *d.Onward
	o.ChainID, t.Onward = t.Onward.ChainID, &o
	switch leg := o.Deposit; {
	case o.Returned != nil:
		t.Stage = Refunded
	case o.Forwarded == nil && d.IsPastForwarding:
		t.Stage, t.Reason = Refunding, ForReturn
	case o.Forwarded == nil:
		t.Stage, t.Reason = Forwarding, ForForward
	case leg == nil:
		t.Stage, t.Reason = Forwarding, ForRoute
	case leg.Stage == Minted:
		t.Stage = Arrived
	case leg.Ended() || leg.Stage == Refunding:
		t.Stage, t.Reason, t.Debt, t.Void, t.Repair = leg.Stage, leg.Reason, leg.Debt, leg.Void, leg.Repair
		t.PaidOut = cmp.Or(leg.PaidOut, t.PaidOut)
	default:
		t.Stage, t.Reason = Forwarding, leg.Reason
	}
}
