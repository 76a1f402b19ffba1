package client

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Stage is where a transfer is.
type Stage string

// On the way. A reorg can move a transfer back, until it is Final.
const (
	Pending    Stage = "pending"    // its transaction is waiting for a block
	Reorged    Stage = "reorged"    // its transaction was seen and now is not; only Wait can know this
	Confirming Stage = "confirming" // in a block that is not yet deep enough for its lane
	Signing    Stage = "signing"    // deep enough, with too few signatures
	Ready      Stage = "ready"      // signed, and not yet delivered
	Refunding  Stage = "refunding"  // a deposit that Brindle skipped; Refund tells how far back it has come
)

// Ends.
const (
	Minted   Stage = "minted"
	Released Stage = "released"
	Refunded Stage = "refunded"
	Owed     Stage = "owed"   // the dollar refused the payee; the Vault keeps the money for it until PayDebt
	Voided   Stage = "voided" // a repair cancelled it: it had been carried out already, or refunded a forgery
	Failed   Stage = "failed" // its transaction reverted, and moved nothing
)

// Reason is what a transfer is waiting for.
type Reason string

// The reasons.
const (
	ForBlock    Reason = "block"    // inclusion on the source
	ForDepth    Reason = "depth"    // confirmations
	ForQuorum   Reason = "quorum"   // signatures
	ForDelivery Reason = "delivery" // a coordinator, or Relay
	ForCap      Reason = "cap"      // room under the destination's caps, for it or a transfer ahead of it
	ForPause    Reason = "pause"    // the admin to resume the destination
	ForToken    Reason = "token"    // the dollar's issuer, who has paused it or blocked the Vault
	ForRepair   Reason = "repair"   // the destination has taken entries that the source does not have
)

// SkipCause is why Brindle did not mint a deposit.
type SkipCause string

// The causes.
const (
	RecipientRefused SkipCause = "refused"
	DeadlinePassed   SkipCause = "expired"
)

// ID names a transfer, in text as "deposits/0/17". A reorg can give the number to another transfer, so keep
// to the transaction's hash until the transfer is past Confirming.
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
	if !id.valid() || id.String() != text {
		return ID{}, fmt.Errorf("%q is not a transfer's ID, such as deposits/0/17 or payouts/2/1", text)
	}
	return id, nil
}

func (id ID) valid() bool {
	return checkDirection(id.Direction) == nil && id.Lane >= 0 && id.Lane < protocol.Lanes && id.Number > 0
}

func (id ID) String() string { return fmt.Sprintf("%s/%d/%d", id.Direction, id.Lane, id.Number) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

// Progress is a count toward a goal. It stops there.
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
	// Confirmations count toward the depth of the transfer's lane on that ledger.
	Confirmations Progress `json:"confirmations,omitzero"`
}

// Transfer is all that the ledgers and the signers say of one transfer.
// One that is Pending, Reorged or Failed is in no outbox, and has little but its Direction and Source.
type Transfer struct {
	Stage     Stage              `json:"stage"`
	Reason    Reason             `json:"reason,omitempty"` // empty once it has ended
	Direction protocol.Direction `json:"direction"`
	ID        ID                 `json:"id,omitzero"`

	Kind      string          `json:"kind,omitempty"` // deposit, burn or refund
	Sender    common.Address  `json:"sender,omitzero"`
	Recipient common.Address  `json:"recipient,omitzero"`
	Amount    protocol.Amount `json:"amount,omitempty"`
	Ref       common.Hash     `json:"ref,omitzero"`
	Deadline  time.Time       `json:"deadline,omitzero"` // a deposit delivered after this is refunded

	Source     Tx       `json:"source"`
	Signatures Progress `json:"signatures,omitzero"`
	// Destination consumed it, whatever became of it. For a debt that has since been paid, it is that payment.
	Destination *Tx `json:"destination,omitempty"`

	Skipped SkipCause `json:"skipped,omitempty"`
	Refund  *Transfer `json:"refund,omitempty"`
}

// SetWait gives a transfer that its inbox has not reached a stage and a reason, from its confirmations and what the
// two functions find out. They are called only if it has come that far. Like SetRefund, it is for those who keep an index.
func (t *Transfer) SetWait(paused bool, signatures func() uint64, obstacle func() (Reason, error)) (err error) {
	t.Stage, t.Reason = Confirming, ForDepth
	if t.Source.Confirmations.Reached() {
		t.Stage, t.Reason = Signing, ForQuorum
		t.Signatures = progress(signatures(), t.Signatures.Need)
	}
	if t.Signatures.Reached() {
		t.Stage = Ready
		t.Reason, err = obstacle()
	}
	if paused && t.Reason != ForRepair {
		t.Reason = ForPause
	}
	return err
}

// SetDisplaced gives the stage and the reason of an entry whose number the inbox has consumed for another.
// Until the entry is final, that shows only that its source is being read on a branch that a reorg has replaced.
func (t *Transfer) SetDisplaced() {
	t.Stage, t.Reason = Confirming, ForDepth
	if t.Source.Confirmations.Reached() {
		t.Stage, t.Reason = Signing, ForRepair
	}
}

// SetRefund gives a deposit that was skipped the stage and the reason that follow from its refund's.
func (t *Transfer) SetRefund(refund Transfer) {
	t.Stage, t.Reason, t.Refund = Refunding, refund.Reason, &refund
	if refund.Stage == Released {
		t.Stage = Refunded
	} else if refund.Ended() {
		t.Stage = refund.Stage
	}
}

// Ended reports that the bridge has nothing more to do for the transfer.
func (t Transfer) Ended() bool { return t.Reason == "" }

// Final reports that the transfer has ended, so deep in the ledger that no reorg is expected to undo it.
func (t Transfer) Final() bool {
	last := t.leg()
	if last.Destination == nil {
		return t.Ended() && last.Source.Confirmations.Reached()
	}
	return t.Ended() && last.Destination.Confirmations.Reached()
}

// leg is the crossing that the money is on, or made last.
func (t Transfer) leg() Transfer {
	if t.Refund != nil {
		return *t.Refund
	}
	return t
}

// Explain says in a sentence or two where the money is, and what comes next.
func (t Transfer) Explain() string {
	source, destination := sourceName(t.Direction), sourceName(t.Direction.Reverse())
	switch {
	case t.Refund != nil && t.Skipped == DeadlinePassed:
		return "Its deadline passed, so the deposit goes back to its sender. " + t.Refund.Explain()
	case t.Refund != nil:
		return "Brindle refused the recipient, so the deposit goes back to its sender. " + t.Refund.Explain()
	}
	switch t.Stage {
	case Pending:
		return fmt.Sprintf("Waiting for a block on %s. No money has moved yet.", source)
	case Reorged:
		return fmt.Sprintf("A reorg took the transaction off %s. The money is the sender's unless it returns.", source)
	case Failed:
		return fmt.Sprintf("The transaction reverted on %s, and moved no money.", source)
	case Minted:
		return fmt.Sprintf("%s was minted to %s on Brindle.", t.Amount, t.Recipient)
	case Released:
		return fmt.Sprintf("%s was paid to %s on Ashgrove.", t.Amount, t.Recipient)
	case Owed:
		return fmt.Sprintf("The dollar refused to pay %s, so the Vault keeps %s for it. "+
			"Once the issuer lifts its block, anyone can have the debt paid.", t.Recipient, t.Amount)
	case Voided:
		return "A repair of the bridge voided it: it had been carried out before the repair, or it refunded a forgery."
	}
	switch t.Reason {
	case ForDepth:
		return fmt.Sprintf("It has %s confirmations on %s.", t.Source.Confirmations, source)
	case ForQuorum:
		return fmt.Sprintf("It is final on %s, and has %s signatures.", source, t.Signatures)
	case ForCap:
		return fmt.Sprintf("It is signed, but %s's caps are spent. The Vault holds the money, and it goes on as they refill.", destination)
	case ForPause:
		return fmt.Sprintf("The bridge is paused on %s. The Vault holds the money, and it goes on once the admin resumes.", destination)
	case ForToken:
		return "The dollar's issuer has stopped the Vault from paying. It goes on once the issuer allows."
	case ForRepair:
		return fmt.Sprintf("%s has taken transfers that %s does not show. It waits for the admin to repair the bridge.", destination, source)
	default:
		return fmt.Sprintf("It has %s signatures, and awaits delivery to %s, which anyone may do.", t.Signatures, destination)
	}
}
