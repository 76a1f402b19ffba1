package reading

import (
	"math/big"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Quote gives the conditions that a new transfer would meet.
type Quote struct {
	// Fits means that Send would accept the transfer, and that the caps would not hold it back.
	Fits bool `json:"fits"`
	// Refusal is the reason that Send would give for refusing it, if it would.
	Refusal string `json:"refusal,omitempty"`

	Lane int `json:"lane"`
	// The transfer must wait for this many Confirmations on the source, and then for this many Signatures.
	Confirmations uint64 `json:"confirmations"`
	Signatures    uint64 `json:"signatures"`
	// FinalityTag, if set, is what the transfer really waits for. Confirmations is then how far that tag is behind now.
	FinalityTag protocol.FinalityTag `json:"finality_tag,omitempty"`
	// Paused means that either contract is paused.
	Paused bool `json:"paused"`
	// Closed means that the bridge takes no such transfers: it has not opened yet, or this is a deposit in a wind-down.
	Closed      bool `json:"closed"`
	WindingDown bool `json:"winding_down"`
	// PaidOut is what a burn would really pay, once a loss has been shared.
	PaidOut *protocol.Amount `json:"paid_out,omitempty"`
	// Room is what the destination's caps would let this lane deliver now, and Ahead is the value already
	// in flight in the lane. If Ahead and the amount do not fit in Room together, the transfer may wait for the caps to refill.
	Room  protocol.Amount `json:"room"`
	Ahead protocol.Amount `json:"ahead"`
	// CapWaitSeconds estimates that wait. WouldExpire means that it would outlast a deposit's lifetime.
	CapWaitSeconds uint64 `json:"cap_wait_s"`
	WouldExpire    bool   `json:"would_expire"`

	Minimum protocol.Amount `json:"minimum"`
	Maximum protocol.Amount `json:"maximum"`
	FeeWei  *big.Int        `json:"fee_wei"` // paid in the source's native token, in addition to gas

	// AsOf names the blocks of which this is true.
	AsOf transfer.AsOf `json:"as_of"`
}
