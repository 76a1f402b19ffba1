package payment

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/transfer"
)

// Event is one of the types in this file.
type Event interface{ isEvent() }

// What the company says.
type (
	// Cancel is its request to cancel.
	Cancel struct{ Now time.Time }

	// Screened is the decision of its screening hook. One without an Action is the lack of a valid answer.
	Screened struct {
		payments.Decision
		Now time.Time
		// Deadline is an order's valid_before.
		Deadline time.Time
		// HasLedgerReference means that an earlier request may have made the payment.
		HasLedgerReference bool
	}
)

// What a sender finds when it judges a queued payment against the ledger.
type (
	// Blocked means that it cannot go now, for a reason of its own.
	Blocked struct {
		Reason payments.Reason
		Until  time.Time
	}

	// Unblocked means that it only waits for its turn.
	Unblocked struct{}

	// FloatDry means that it has waited too long for the float, and that its caller would take a deposit instead.
	FloatDry struct{}

	// Unpayable means that no ledger will ever pay it. For an order, AsOf has the final block that shows this.
	Unpayable struct {
		Reason payments.Reason
		AsOf   transfer.AsOf
	}

	// Sealed means that it joins a batch. Nothing is signed for it before that is on disk.
	Sealed struct {
		// As is its first progress, which is Sending unless it says otherwise.
		As payments.Progress
		// IsFound means that the batch is not sent, because the ledger has been asked to pay it already.
		// HasTag then means that the treasury's log of that names its key.
		IsFound, HasTag bool
	}
)

// What the ledgers show of a payment that has left its queue.
type (
	// Seen is its transfer at the newest blocks. The status is Sending if no block has it, and the reason is then the sender's.
	Seen struct {
		payments.Progress
		// IsStranded means that its batch cannot run again.
		IsStranded bool
	}

	// Returned means that final blocks lack it, and that nothing which was signed for its batch can pay it.
	// The treasury's fast payment must first have been put to package fills.
	Returned struct{}

	// Doubted means that they cannot tell what became of it.
	Doubted struct {
		Why Doubt
		// End is the end that a reorg has undone, if the doubt is about one in a batch.
		End payments.Progress
		// Delivery is the transaction that may have paid it, if there is just one.
		Delivery common.Hash
	}
)

// What a recovery reads from the ledgers, after the database has lost data.
type (
	// Recalled is the fate that its newest note has.
	Recalled struct {
		Fate Fate
		Now  time.Time
	}

	// FoundPaid means that a batch which the database has lost has paid it.
	FoundPaid struct{}
)

// Decided is an operator's word on a payment in doubt, with what the ledgers show of it.
type Decided struct {
	Decision Decision
	Now      time.Time
	// Shown is its transfer now. The status is Sending if no block has it.
	Shown payments.Progress
	// MayRun means that something signed can still make it, and AwaitsRepair that a repair may yet let it stand.
	MayRun, AwaitsRepair bool
	// IsRepeated means that an earlier batch has sent it too.
	IsRepeated bool
	// Evidence is all that in words.
	Evidence string
	// NextKey is the idempotency key of the payment that would make it good, or empty if none may.
	NextKey string
	// IsMadeGood means that such a payment is stored.
	IsMadeGood bool
}

// Progress is that of a payment which had not ended when the doubt arose.
func (e Doubted) Progress() payments.Progress {
	return e.Why.On(payments.Progress{Status: payments.Sending, Destination: payments.Tx{Hash: e.Delivery}})
}

func (Cancel) isEvent()    {}
func (Screened) isEvent()  {}
func (Blocked) isEvent()   {}
func (Unblocked) isEvent() {}
func (FloatDry) isEvent()  {}
func (Unpayable) isEvent() {}
func (Sealed) isEvent()    {}
func (Seen) isEvent()      {}
func (Returned) isEvent()  {}
func (Doubted) isEvent()   {}
func (Recalled) isEvent()  {}
func (FoundPaid) isEvent() {}
func (Decided) isEvent()   {}
