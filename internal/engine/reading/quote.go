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
	// Closed means that the bridge takes no such transfers: it has not opened yet, or this is a deposit in a wind-down or on a retired route.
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

	// Fast is set for a fast deposit.
	Fast *FastQuote `json:"fast,omitempty"`

	// AsOf names the blocks of which this is true.
	AsOf transfer.AsOf `json:"as_of"`
}

// FastQuote is what a fast deposit would cost, and how deposits like it have fared.
type FastQuote struct {
	FeeBps uint16 `json:"fee_bps"`
	// A filler keeps the Fee, and pays the recipient what is Received. If nobody fills, the recipient gets both.
	Fee      protocol.Amount `json:"fee"`
	Received protocol.Amount `json:"received"`
	// Offered counts the latest deposits, up to ten, that had a similar size and no higher fee. Filled counts those that a filler paid.
	Offered int `json:"lately_offered"`
	Filled  int `json:"lately_filled"`
	// WaitSeconds is the expected wait from the deposit's block: that of those fills if most were filled, and otherwise UnfilledSeconds,
	// which the confirmations and the caps take.
	WaitSeconds     uint64 `json:"wait_s"`
	UnfilledSeconds uint64 `json:"unfilled_wait_s"`
}
