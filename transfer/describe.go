package transfer

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Inclusion says what became of the transaction that sent a transfer.
type Inclusion int

// The states of that transaction.
const (
	InOutbox  Inclusion = iota // it succeeded, so the transfer is in the outbox
	InMempool                  // it is waiting for a block
	Reverted                   // it is in a block, and failed
	Orphaned                   // a reorg replaced its block, and no outbox has it
)

// Facts are what the ledgers and the signers show about one transfer. Some facts are costly to gather, so each comment says when Describe needs them.
type Facts struct {
	Inclusion Inclusion
	ID        ID // Only its Direction is needed unless the transfer is InOutbox.
	Entry     protocol.Entry
	Owner     common.Address // whose tokens moved, from its note: the entry of a burn or of an onward deposit does not say
	Ref       common.Hash
	Offer     protocol.Offer
	OrderFee  OrderFee
	Fill      *Filling
	Source    Tx
	Threshold uint64 // the number of signatures that the destination requires
	Paused    bool   // the destination is paused
	// WindingDown means that the destination has begun a wind-down.
	WindingDown bool
	// Diverged means that the lane's cursor in the inbox, by count and hash, is not a prefix of the lane in the outbox.
	// A forgery and a deep reorg look alike here. It is needed only without a Delivery.
	Diverged bool
	// PaidBy is another transaction that paid the sender's reference. It is needed only if this one Reverted or was Orphaned.
	PaidBy common.Hash

	// Delivery is nil until the inbox has consumed the transfer's number.
	Delivery *Delivery
	// MarkedVoid means that a repair told the inbox to pass over the number. It is needed only without a Delivery.
	MarkedVoid bool
	// Copies are the deliveries of an equal entry that the repair rewound. They are needed only for a void entry.
	Copies []Copy
	// Repair is the transaction that voided the entry, or last struck part of its debt. Like a Source that Reverted,
	// it needs the last lane's confirmations.
	Repair Tx

	// Signatures counts the signers who agree on a checkpoint that covers the transfer. It is needed once Confirmed,
	// unless the lane has Diverged.
	Signatures uint64
	// Obstacle is ForToken, ForBacking or ForCap if that blocks the delivery, and otherwise empty. It is needed once Signed.
	Obstacle Reason
}

// Delivery is what an inbox consumed under a transfer's number.
type Delivery struct {
	Entry   protocol.Entry
	Tx      Tx
	Outcome protocol.Outcome
	// Filler is whose fill the delivery took.
	Filler common.Address
	// Onward is set if an onward burn was paid to the Forwarder. IsPastForwarding means that Ashgrove's time is past its ForwardBy.
	Onward           *Onward
	IsPastForwarding bool
	// Refund is the refund of an entry that was skipped.
	Refund *Transfer
	// Fate is what the Escrow says has become of a parked entry.
	Fate Fate
	// IsFateRecent means that a payment, a strike or a restoration of a parked entry lacks its lane's confirmations.
	IsFateRecent bool
	// DebtPayment is the transaction that paid the last of a parked entry. It is needed once all of it is paid.
	DebtPayment *Tx
	// PaidOut is what has been sent for a payout. It is needed only if some of it was sent after a loss was shared.
	PaidOut *protocol.Amount
}

// Copy is a delivery that carried out a transfer under another number, before a repair.
type Copy struct {
	Tx      common.Hash
	Outcome protocol.Outcome
}

// Confirmed reports whether the transfer has the confirmations that its lane requires on the source.
func (f Facts) Confirmed() bool { return f.Source.Confirmations.Reached() }

// Signed reports whether the transfer is confirmed and a quorum has signed it.
func (f Facts) Signed() bool { return f.Confirmed() && progress(f.Signatures, f.Threshold).Reached() }

// Describe decides a transfer's stage, and what the transfer is waiting for.
func Describe(f Facts) Transfer {
	t := Transfer{Direction: f.ID.Direction, Source: f.Source}
	if f.Entry != (protocol.Entry{}) {
		t.setOrder(&f)
	}
	if f.Inclusion == InOutbox {
		t.ID, t.Signatures.Need = f.ID, f.Threshold
		if f.Entry.Kind.IsDeposit() {
			t.Deadline = clock(f.Entry.Deadline())
		}
		if f.OrderFee.Amount > 0 {
			t.OrderFee = new(f.OrderFee)
		}
	}
	switch {
	case f.Inclusion == InMempool:
		t.Stage, t.Reason = Pending, ForBlock
	case f.Inclusion == Orphaned:
		t.Stage, t.Reason, t.PaidBy = Reorged, ForBlock, f.PaidBy
	case f.Inclusion == Reverted:
		t.Stage, t.PaidBy = Failed, f.PaidBy
	case f.Delivery == nil && f.MarkedVoid && f.Confirmed():
		t.Stage, t.Void, t.Repair = Voided, voidOf(f.Copies), f.Repair
	// SECURITY: a consumed number does not prove a payment. After a forgery or a deep reorg, the inbox may have used
	// the number for a different entry. And an entry holds no reference, so until the transfer is confirmed, an equal entry may
	// be its twin from another branch.
	case f.Delivery != nil && f.Delivery.Entry.Bare() == f.Entry.Bare() && f.Confirmed():
		t.setDelivered(f)
	case f.Diverged || f.Delivery != nil:
		t.Stage, t.Reason = Held, ForRepair
	default:
		t.setWaiting(f)
	}
	if f.Fill != nil {
		t.SetFill(*f.Fill)
	}
	if t.Onward != nil && t.Onward.Deposit == nil && t.Stage == Voided {
		t.Void.Outcome = VoidUnknown // The copy paid the Forwarder or the refund address, and never the recipient.
	}
	return t
}

// setOrder sets what the sender asked for.
func (t *Transfer) setOrder(f *Facts) {
	e, kind := f.Entry, protocol.Refund
	if e.Kind.IsDeposit() {
		kind = protocol.Deposit
	} else if e.Kind.IsBurn() {
		kind = protocol.Burn
	}
	t.Kind, t.Sender, t.Recipient, t.Amount = kind.String(), cmp.Or(e.RefundTo(), f.Owner), e.Recipient, e.Amount
	t.Ref, t.Numbered = f.Ref, NumberedOf(f.Ref)
	if e.Kind.IsOnward() { // SECURITY: anyone can name any refund address, so it is not the sender.
		t.Sender, t.RefundTo = f.Owner, e.RefundTo()
	}
	switch e.Kind {
	case protocol.FastDeposit:
		t.Offer = offerOf(f)
	case protocol.OnwardBurn:
		t.Onward = &Onward{ChainID: e.LastChain()}
	}
}

func (t *Transfer) setWaiting(f Facts) {
	switch {
	case !f.Confirmed():
		t.Stage, t.Reason = Confirming, ForDepth
	case !f.Signed():
		t.Stage, t.Reason, t.Signatures.Have = Signing, ForQuorum, f.Signatures
	default:
		t.Stage, t.Reason, t.Signatures.Have = Ready, cmp.Or(f.Obstacle, ForDelivery), f.Threshold
	}
	if f.Paused && f.WindingDown {
		t.Reason = ForWindDown
	} else if f.Paused {
		t.Reason = ForPause
	}
}

func (t *Transfer) setDelivered(f Facts) {
	d := f.Delivery
	t.Signatures.Have, t.Destination, t.Debt, t.PaidOut = f.Threshold, new(d.Tx), d.Fate, d.PaidOut
	t.isFateRecent = d.IsFateRecent
	switch {
	case d.Outcome == protocol.Credited && d.Filler != common.Address{}:
		t.Stage = Repaid
	case d.Outcome == protocol.Credited && f.Entry.Kind.IsDeposit():
		t.Stage = Minted
	case d.Onward != nil:
		t.setOnward(d)
	case d.Outcome == protocol.Credited:
		t.Stage = Released
	case d.Outcome == protocol.Voided:
		t.Stage, t.Void, t.Repair = Voided, voidOf(f.Copies), f.Repair
	case d.Outcome == protocol.Refused:
		t.setRefund(RecipientRefused, d.Refund)
	case d.Outcome == protocol.Expired:
		t.setRefund(DeadlinePassed, d.Refund)
	case d.Fate.Paid > 0 && d.Fate.Paid == f.Entry.Amount: // Only Parked remains.
		t.Stage, t.Destination = Released, d.DebtPayment
	case d.Fate.Struck > 0 && d.Fate.Owed == 0:
		t.Stage, t.Void, t.Repair = Voided, Void{Outcome: VoidUnknown}, f.Repair
	default:
		t.Stage = Owed
	}
	if t.Stage == Released && t.Onward != nil { // The token refused the Forwarder, so the refund address was paid.
		t.Stage = Refunded
	}
}

// setRefund derives a skipped deposit's stage from that of its refund.
func (t *Transfer) setRefund(cause SkipCause, refund *Transfer) {
	t.Stage, t.Reason, t.Skipped, t.Refund = Refunding, refund.Reason, cause, refund
	t.Debt, t.PaidOut = refund.Debt, refund.PaidOut
	if refund.Stage == Released {
		t.Stage = Refunded
	} else if refund.Ended() {
		t.Stage, t.Void, t.Repair = refund.Stage, refund.Void, refund.Repair
	}
	if t.Void.Outcome == VoidPaid || t.Void.Outcome == VoidOwed {
		t.Void.Outcome = VoidRefunded // The payee of a refund is the deposit's sender.
	}
}

var voidOutcomes = map[protocol.Outcome]VoidOutcome{
	protocol.Credited: VoidPaid, protocol.Parked: VoidOwed, protocol.Refused: VoidRefunded, protocol.Expired: VoidRefunded,
}

// voidOf reports only what all of the copies agree on. A copy that was itself voided moved no money, and is ignored.
func voidOf(copies []Copy) (void Void) {
	for _, c := range copies {
		switch outcome := voidOutcomes[c.Outcome]; {
		case c.Outcome == protocol.Voided:
		case void.Outcome == "":
			void = Void{outcome, c.Tx}
		case void.Outcome != outcome:
			return Void{Outcome: VoidUnknown}
		case void.Tx != c.Tx:
			void.Tx = common.Hash{}
		}
	}
	void.Outcome = cmp.Or(void.Outcome, VoidUnknown)
	return void
}
