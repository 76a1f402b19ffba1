// Package transfer describes where a transfer is. [Describe] decides a transfer's stage from [Facts], and does no I/O,
// so the Go client and the API give the same answer from the same facts.
package transfer

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Stage is where a transfer is.
type Stage string

// The stages of a transfer that is on its way. A reorg can move a transfer back until it is Final.
const (
	Pending    Stage = "pending"    // its transaction is waiting for a block
	Reorged    Stage = "reorged"    // a reorg replaced its block, and its transaction has sent no transfer up to AsOf
	Confirming Stage = "confirming" // it does not yet have the confirmations that its lane requires
	Signing    Stage = "signing"    // it is confirmed, but has too few signatures
	Ready      Stage = "ready"      // it is signed, and waiting to be relayed
	Held       Stage = "held"       // the two ledgers disagree about its lane, so it waits for a repair
	Refunding  Stage = "refunding"  // Brindle skipped the deposit; Transfer.Refund shows the refund's progress
)

// The stages in which a transfer ends.
const (
	Minted   Stage = "minted"
	Released Stage = "released"
	Refunded Stage = "refunded"
	Owed     Stage = "owed"   // the token refused the recipient, so the Escrow keeps the money as a debt
	Voided   Stage = "voided" // a repair cancelled it or its debt; Transfer.Void says who got the money, which need not be the recipient
	Failed   Stage = "failed" // its transaction reverted, or sent nothing after a reorg; Transfer.PaidBy says if another paid its reference
)

// Reason is what a transfer is waiting for.
type Reason string

// The reasons.
const (
	ForBlock    Reason = "block"     // a block of the source in which it is sent
	ForDepth    Reason = "depth"     // confirmations
	ForQuorum   Reason = "quorum"    // signatures
	ForDelivery Reason = "delivery"  // a coordinator, or `trestle relay`
	ForCap      Reason = "cap"       // room under the destination's caps, for it or a transfer ahead of it
	ForPause    Reason = "pause"     // the admin to resume the destination
	ForToken    Reason = "token"     // the issuer of the destination's token, who has stopped the bridge from paying or minting
	ForBacking  Reason = "backing"   // a refill, because the Escrow holds too little to pay it
	ForWindDown Reason = "wind_down" // the admin to share a loss, and resume the destination for exits
	ForRepair   Reason = "repair"    // the destination has taken entries that the source does not have
)

// SkipCause is why Brindle did not mint a deposit.
type SkipCause string

// The causes.
const (
	RecipientRefused SkipCause = "refused"
	DeadlinePassed   SkipCause = "expired" // In a wind-down, every deposit counts as expired.
)

// ID names a transfer, in text as "deposits/0/17". A reorg can give the number to another transfer, so use
// the transaction's hash until the transfer is past Confirming.
type ID struct {
	Direction protocol.Direction
	Lane      int
	Number    uint64
}

// ParseID reads the form that String writes.
func ParseID(text string) (id ID, err error) {
	if parts := strings.Split(text, "/"); len(parts) == 3 {
		id.Direction = protocol.Direction(parts[0])
		id.Lane, _ = strconv.Atoi(parts[1])
		id.Number, _ = strconv.ParseUint(parts[2], 10, 64)
	}
	if !id.Valid() || id.String() != text {
		return ID{}, fmt.Errorf("%q is not a transfer's ID, such as deposits/0/17 or payouts/2/1", text)
	}
	return id, nil
}

// Valid reports whether a transfer could have this ID.
func (id ID) Valid() bool {
	return slices.Contains(protocol.Directions[:], id.Direction) && id.Lane >= 0 && id.Lane < protocol.Lanes && id.Number > 0
}

func (id ID) String() string { return fmt.Sprintf("%s/%d/%d", id.Direction, id.Lane, id.Number) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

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
	VoidPaid     VoidOutcome = "paid"     // the recipient got it
	VoidRefunded VoidOutcome = "refunded" // the recipient got nothing, and it went or is going back to the sender
	VoidOwed     VoidOutcome = "owed"     // the Escrow recorded it as a debt to the recipient
	VoidUnknown  VoidOutcome = "unknown"  // no delivery matches it, or several that ended differently do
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
	}
	return last.Destination == nil || last.Destination.Confirmations.Reached()
}

// Leg returns the refund if there is one, and otherwise the transfer itself.
func (t Transfer) Leg() Transfer {
	if t.Refund != nil {
		return *t.Refund
	}
	return t
}

// retryAdvice stands where a reader might expect to be told that the order is unpaid, which no block can show.
const retryAdvice = "Another transaction may carry the same order, so retry only with the same reference."

// reorgClaim is all that logs can show. The transaction may be in a block again, and have reverted there.
const reorgClaim = "A reorg replaced the transaction's block on %s, and it has sent no transfer in the blocks read so far. "

// failureClaim also covers a call through a contract that returns after a reorg, and succeeds without its transfer.
const failureClaim = "The transaction reverted or sent no transfer in its block on %s. "

// Explain says in a sentence or two where the money is, and what comes next. The deployment names the ledgers.
func (t Transfer) Explain(d protocol.Deployment) string {
	source, destination := d.Name(t.Direction.Source()), d.Name(t.Direction.Destination())
	switch {
	case t.Refund != nil && t.Skipped == DeadlinePassed:
		return "Its deadline passed or the bridge began to wind down, so the deposit goes back to its sender. " + t.Refund.Explain(d)
	case t.Refund != nil:
		return destination + " refused the recipient, so the deposit goes back to its sender. " + t.Refund.Explain(d)
	case t.PaidBy != (common.Hash{}) && t.Stage == Reorged:
		return fmt.Sprintf(reorgClaim+"Its reference was paid by transaction %s, so follow that one.", source, t.PaidBy)
	case t.PaidBy != (common.Hash{}):
		return fmt.Sprintf(failureClaim+"Its reference was paid by transaction %s, so follow that one.", source, t.PaidBy)
	}
	switch t.Stage {
	case Pending:
		return fmt.Sprintf("The transaction is waiting for a block on %s.", source)
	case Reorged:
		return fmt.Sprintf(reorgClaim+retryAdvice, source)
	case Failed:
		return fmt.Sprintf(failureClaim+retryAdvice, source)
	case Minted:
		return fmt.Sprintf("%s was minted to %s on %s.", t.Amount, t.Recipient, destination)
	case Released:
		if t.PaidOut != nil {
			return fmt.Sprintf("The bridge is winding down, so %s was paid to %s on %s, for a claim of %s.", *t.PaidOut, t.Recipient, destination, t.Amount)
		}
		return fmt.Sprintf("%s was paid to %s on %s.", t.Amount, t.Recipient, destination)
	case Owed:
		kept := "whatever is unpaid"
		if t.Debt.Owed > 0 {
			kept = t.Debt.Owed.String()
		}
		return fmt.Sprintf("The dollar refused to pay %s, so the Escrow keeps %s for it. "+
			"Once the issuer lifts its block, anyone can have the debt paid.", t.Recipient, kept)
	case Voided:
		return t.explainVoid()
	}
	switch t.Reason {
	case ForDepth:
		return fmt.Sprintf("It has %s confirmations on %s.", t.Source.Confirmations, source)
	case ForQuorum:
		return fmt.Sprintf("It is final on %s, and has %s signatures.", source, t.Signatures)
	case ForCap:
		return fmt.Sprintf("It is signed, but %s's caps are spent. The Escrow holds the money, and it goes on as they refill.", destination)
	case ForPause:
		return fmt.Sprintf("The bridge is paused on %s. The Escrow holds the money, and it goes on once the admin resumes.", destination)
	case ForToken:
		if t.Direction == protocol.Deposits {
			return fmt.Sprintf("The issuer of the token on %s has stopped the bridge from minting, or allows it too little. "+
				"The Escrow holds the money. It is minted once the issuer allows, or refunded if its deadline passes first.", destination)
		}
		return fmt.Sprintf("The issuer of the token on %s has stopped the bridge from paying. It goes on once the issuer allows.", destination)
	case ForBacking:
		return "The Escrow holds too little to pay it. It goes on once the loss is made good or shared."
	case ForWindDown:
		return "The bridge is winding down. Once the admin has shared the loss, burns are paid and deposits refunded, all at one ratio."
	case ForRepair:
		return fmt.Sprintf("%s has taken transfers that %s does not show, and this one may be among them. "+
			"It is held until the ledgers agree or the admin repairs the bridge.", destination, source)
	default:
		return fmt.Sprintf("It has %s signatures, and awaits delivery to %s, which anyone may do.", t.Signatures, destination)
	}
}

func (t Transfer) explainVoid() string {
	const because = "A repair of the bridge voided it, because "
	if t.Debt.Struck > 0 {
		return fmt.Sprintf("It became a debt to %s, of which %s was paid, and a repair of the bridge struck %s. "+
			"Another delivery may have paid it, so check the recipient's token transfers.", t.Recipient, t.Debt.Paid, t.Debt.Struck)
	}
	switch t.Void.Outcome {
	case VoidPaid:
		return fmt.Sprintf(because+"%s had already been paid to %s.", t.Amount, t.Recipient)
	case VoidRefunded:
		return fmt.Sprintf(because+"it had already been turned back. The recipient got nothing, and %s goes back to %s.", t.Amount, t.Sender)
	case VoidOwed:
		return fmt.Sprintf(because+"the Escrow had already recorded %s as a debt to %s.", t.Amount, t.Recipient)
	default:
		return "A repair of the bridge voided it. It may have been paid or refunded already, or have refunded a forgery, or the repair was wrong. " +
			"Check the recipient's token transfers before treating it as paid."
	}
}
