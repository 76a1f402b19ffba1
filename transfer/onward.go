package transfer

import "time"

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
