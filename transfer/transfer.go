// Package transfer describes where a transfer is. [Describe] decides a transfer's stage from [Facts], and does no I/O,
// so the Go client and the API give the same answer from the same facts.
package transfer

import (
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Stage is where a transfer is.
type Stage string

// The stages of a transfer that is on its way. A reorg can move a transfer back until it is Final.
const (
	Pending    Stage = "pending"    // its transaction is waiting for a block, and no money has moved
	Reorged    Stage = "reorged"    // a reorg replaced its block, and its transaction has sent no transfer since. Only a wait that saw the block can report this
	Confirming Stage = "confirming" // it has been sent, and needs more confirmations
	Signing    Stage = "signing"    // it is confirmed, and needs more signatures
	Ready      Stage = "ready"      // it is signed, and waits to be delivered
	Held       Stage = "held"       // the two ledgers disagree about its lane, so nobody knows where the money is until they agree or are repaired
	Refunding  Stage = "refunding"  // it is on its way back to the sender. `skipped` says why, and `refund` shows the progress
	Forwarding Stage = "forwarding" // an onward transfer has reached the home ledger. `onward` shows the rest of its way
)

// The stages in which a transfer ends. Minted and Released always mean that the recipient got it on this route's other ledger.
const (
	Minted   Stage = "minted"   // the recipient has the whole amount in backed tokens
	Released Stage = "released" // the recipient has the whole amount in dollars
	Repaid   Stage = "repaid"   // a filler paid the recipient the amount less its fee, and the deposit was minted to that filler
	Arrived  Stage = "arrived"  // the recipient of an onward transfer has the money on the last ledger
	Refunded Stage = "refunded" // the sender, or an onward transfer's refund address, has the dollars on the home ledger
	Owed     Stage = "owed"     // the dollar token blocks the payee, so the Escrow keeps the money as a debt. Once that is paid, the stage is `released` or `refunded`
	Voided   Stage = "voided"   // a repair cancelled it or its debt. `void.outcome` says who got the money, which need not be the recipient
	Failed   Stage = "failed"   // its transaction reverted or sent no transfer, so that transaction moved no money
)

// Reason is what a transfer is waiting for.
type Reason string

// The reasons.
const (
	ForBlock    Reason = "block"     // a block that includes its transaction
	ForDepth    Reason = "depth"     // confirmations
	ForQuorum   Reason = "quorum"    // signatures
	ForDelivery Reason = "delivery"  // a coordinator's transaction, or your own `trestle relay`
	ForCap      Reason = "cap"       // room under the destination's caps, for it or for a transfer ahead of it in its lane
	ForPause    Reason = "pause"     // the admin to resume the destination. This overrides the reasons from `depth` to `backing`
	ForToken    Reason = "token"     // the issuer of the destination's token, who has paused it, blocked the bridge or left it too little room to mint
	ForBacking  Reason = "backing"   // a loss to be made good or shared, because the Escrow holds too little to pay it
	ForWindDown Reason = "wind_down" // the admin to share a loss, and resume the destination for exits. This takes the place of `pause`
	ForRepair   Reason = "repair"    // the ledgers to agree again, or the admin to repair the bridge after a forgery or a deep reorg
	ForForward  Reason = "forward"   // anyone to send an onward transfer on, until `onward.forward_by`
	ForReturn   Reason = "return"    // anyone to have the Forwarder pay the refund address, since that time has passed
	ForRoute    Reason = "route"     // news of an onward transfer's second route. The reader's file must list current nodes of that route
)

// SkipCause is why Brindle did not mint a deposit.
type SkipCause string

// The causes.
const (
	RecipientRefused SkipCause = "refused"
	DeadlinePassed   SkipCause = "expired" // In a wind-down, every deposit counts as expired.
)

// Progress is a count toward a goal. Have never exceeds Need.
type Progress struct {
	Have uint64 `json:"have"`
	Need uint64 `json:"need"`
}

func progress(have, need uint64) Progress { return Progress{min(have, need), need} }

// Reached reports whether there is a goal, and it has been met.
func (p Progress) Reached() bool { return p.Need > 0 && p.Have >= p.Need }

func (p Progress) String() string { return fmt.Sprintf("%d of %d", p.Have, p.Need) }

// Tx is a transaction at one end of a transfer.
type Tx struct {
	Hash  common.Hash `json:"hash"`
	Block uint64      `json:"block,omitempty"`
	// Time is that of its block. Only the API's index knows it.
	Time time.Time `json:"-"`
	// Confirmations count toward the number that the transfer's lane requires on that ledger.
	Confirmations Progress `json:"confirmations,omitzero"`
}

// NewTx describes a transaction in a block, given the ledger's height and the confirmations required.
// A node may return a transaction before it reports that block as its head.
func NewTx(hash common.Hash, block, height, required uint64) Tx {
	return Tx{Hash: hash, Block: block, Confirmations: progress(max(height, block)-block+1, required)}
}

// Transfer is the state of one transfer.
// A Pending, Reorged or Failed transfer is in no outbox, so it may have only a Direction and a Source.
type Transfer struct {
	Stage     Stage              `json:"stage"`
	Reason    Reason             `json:"reason,omitempty"` // empty once it has ended
	Route     string             `json:"route,omitempty"`  // the name of its route, or of an onward burn's first route
	Direction protocol.Direction `json:"direction"`
	ID        ID                 `json:"id,omitzero"`
	// Version1 means that it went through the bridge that this one took over. This bridge gives its ID to another transfer.
	Version1 bool `json:"version1,omitempty"`

	Kind      string          `json:"kind,omitempty"` // deposit, burn or refund
	Sender    common.Address  `json:"sender,omitzero"`
	Recipient common.Address  `json:"recipient,omitzero"`
	Amount    protocol.Amount `json:"amount,omitempty"`
	Ref       common.Hash     `json:"ref,omitzero"`
	Numbered  Numbered        `json:"numbered,omitzero"` // Ref in parts, unless it is a text's hash
	Deadline  time.Time       `json:"deadline,omitzero"` // a deposit delivered after this is refunded

	// OrderFee is what a signed order's owner paid for having it submitted, on top of Amount.
	OrderFee *OrderFee `json:"order_fee,omitempty"`
	// Offer is set if it is a fast deposit, and Fill once a filler has paid its recipient.
	Offer *Offer `json:"offer,omitempty"`
	Fill  *Fill  `json:"fill,omitempty"`
	// Onward is set if it is an onward burn. To then names its last ledger, unless the reader knows no route to that one.
	Onward *Onward `json:"onward,omitempty"`
	To     string  `json:"to,omitempty"`
	// FirstLeg is the onward burn that an onward deposit carries on, if the reader has seen that.
	FirstLeg ID `json:"first_leg,omitzero"`
	// RefundTo gets the dollars on Ashgrove if an onward burn or an onward deposit goes no further.
	RefundTo common.Address `json:"refund_to,omitzero"`

	Source     Tx       `json:"source"`
	Signatures Progress `json:"signatures,omitzero"`
	// Destination is the transaction that delivered it, whatever the outcome. For a debt that was paid later, it is the payment.
	Destination *Tx `json:"destination,omitempty"`

	// PaidBy is another transaction that paid the same sender's reference. Only a Reorged or Failed transfer has one.
	PaidBy common.Hash `json:"paid_by,omitzero"`

	// PaidOut is what was really sent for it, or for its refund, in a wind-down. Amount stays the face value.
	// It is rounded down, so one token transfer that combines several payouts can exceed their sum by a millionth for each.
	PaidOut *protocol.Amount `json:"paid_out,omitempty"`
	// Debt is set if it, or its refund, became a debt. One of version 1 has none until it is paid, since only a creditor's sum is known.
	Debt Fate `json:"debt,omitzero"`

	Skipped SkipCause `json:"skipped,omitempty"`
	Refund  *Transfer `json:"refund,omitempty"`
	Void    Void      `json:"void,omitzero"` // set if it is Voided
	// Repair is the transaction that voided it.
	Repair Tx `json:"repair,omitzero"`

	// AsOf names the blocks of which all this is true. Describe leaves it to the reader, and a Refund shares its deposit's.
	AsOf AsOf `json:"as_of,omitzero"`

	isFateRecent bool
}

// OrderFee is a fee in the token, which went from an order's owner to Recipient in the transaction that sent the transfer.
type OrderFee struct {
	Amount    protocol.Amount `json:"amount"`
	Recipient common.Address  `json:"recipient"`
}

// Fate is what has become of a debt, at face value. The three add up to its amount.
type Fate struct {
	Paid   protocol.Amount `json:"paid"`
	Struck protocol.Amount `json:"struck"`
	Owed   protocol.Amount `json:"owed"`
}

// VoidOutcome is what became of a voided transfer's money.
type VoidOutcome string

// The outcomes.
const (
	VoidPaid     VoidOutcome = "paid"     // the recipient was paid
	VoidRefunded VoidOutcome = "refunded" // the recipient got nothing, and the money went or is going back to the sender
	VoidOwed     VoidOutcome = "owed"     // the Escrow recorded a debt to the recipient, which may have been paid since
	VoidUnknown  VoidOutcome = "unknown"  // no delivery matches it, or several that ended differently do. Check the recipient's token transfers
)

// Void describes the delivery that carried out a transfer before a repair voided it. A forgery or a deep reorg changes
// an entry's number and deadline, so the two are matched as the repair matches them: by kind, sender, recipient and amount.
type Void struct {
	Outcome VoidOutcome `json:"outcome" enum:"paid,refunded,owed,unknown" doc:"Only paid means that the recipient got the money."`
	Tx      common.Hash `json:"tx,omitzero" doc:"The delivery. Absent unless exactly one transaction matches."`
}

// Ended reports that the bridge has nothing more to do for the transfer.
func (t Transfer) Ended() bool { return t.Reason == "" }

// Final reports that the transfer has ended with enough confirmations that no reorg is expected to undo it.
func (t Transfer) Final() bool {
	last := t.Leg()
	switch {
	case !t.Ended() || !t.Source.Confirmations.Reached() || !last.Source.Confirmations.Reached() || last.isFateRecent:
		return false
	case last.Stage == Voided: // The repair decides, and not the delivery that later passes over the entry.
		return last.Repair.Confirmations.Reached()
	case t.Onward != nil && !t.Onward.isFinal():
		return false
	}
	return last.Destination == nil || last.Destination.Confirmations.Reached()
}

// Credit returns what the recipient was given and in which transaction, which for an onward burn is one of its last ledger.
// A fill counts, whatever becomes of its deposit. There is no transaction until the recipient can spend the money, or if the
// transfer is Voided: see Void.
func (t Transfer) Credit() (protocol.Amount, *Tx) {
	switch {
	case t.Fill != nil:
		return t.Fill.Received, &t.Fill.Tx
	case t.Stage == Repaid: // The fill's log is missing, and the repayment proves it.
		return t.Amount - t.Offer.Fee, t.Destination
	case t.Stage == Arrived:
		return t.Onward.Deposit.Credit()
	case t.Stage == Released && t.PaidOut != nil:
		return *t.PaidOut, t.Destination
	case t.Stage == Minted || t.Stage == Released:
		return t.Amount, t.Destination
	}
	return 0, nil
}

// RefundTx returns the transaction on Ashgrove that paid a Refunded transfer back, or nil.
func (t Transfer) RefundTx() *Tx {
	switch {
	case t.Stage != Refunded:
		return nil
	case t.Onward != nil && t.Onward.Deposit != nil:
		return t.Onward.Deposit.RefundTx()
	case t.Onward != nil && t.Onward.Returned != nil:
		return t.Onward.Returned
	}
	return t.Leg().Destination
}

// Spendable reports that the recipient has the money. A reorg can undo that until the transaction of Credit has its confirmations.
func (t Transfer) Spendable() bool {
	_, tx := t.Credit()
	return tx != nil
}

// SetRoute names the route in the transfer and in its refund.
func (t *Transfer) SetRoute(route protocol.Route) {
	if t.Route = route.Name; t.ID.Valid() {
		t.ID = t.ID.On(route)
	}
	if t.Refund != nil {
		t.Refund.SetRoute(route)
	}
}

// Leg returns the refund if there is one, and otherwise the transfer itself. It stays on the transfer's route.
func (t Transfer) Leg() Transfer {
	if t.Refund != nil {
		return *t.Refund
	}
	return t
}
