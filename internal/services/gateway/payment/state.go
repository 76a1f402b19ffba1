// Package payment is the life of one of the gateway's payments, as a state machine with no I/O and no clock.
//
// The other packages report what has happened to a payment, as an Event. Next alone says what that changes, and the store keeps the result.
// Read this file, then events.go, then next.go. ARCHITECTURE.md has the diagram.
package payment

import (
	"slices"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/transfer"
)

// State is all that Next needs to know of a payment.
type State struct {
	payments.Progress
	// Due is when a queued payment that waits for a reason of its own is judged again. It is zero for one that waits in its queue's order.
	Due time.Time

	// Next changes none of the following.

	// IsOrder means that a customer has signed it. Anyone who has an order can have it paid, so only a ledger can end it.
	IsOrder bool
	// ReturnedAt is a final block by which its last batch had run without it, or zero.
	ReturnedAt transfer.AsOf
	// Noted is what the ledger's notes say of it, if a recovery has read any.
	Noted Fate
	// LostUpTo is the block of its source at which the last recovery began, or 0.
	LostUpTo uint64
}

// Step is a payment's new state, and what must be stored with it.
type Step struct {
	State
	// IsNews means that the company gets an event.
	IsNews bool
	// NeedsNote means that no ledger shows the state, so a note must log it, or a loss of data would undo it.
	NeedsNote bool
	// GoesAsDeposit means that it leaves the queue of instant payments for that of deposits.
	GoesAsDeposit bool
	// NeedsMakingGood means that it keeps an end which a reorg has erased, and stays in doubt until a new payment to its recipient is stored.
	NeedsMakingGood bool
}

// The codes of the reasons on which a transition depends.
const (
	// Cancelling and Denied withhold a payment. The gateway never sends it, and it stays queued until the ledger shows its end.
	Cancelling = "cancelling"
	Denied     = "screening_denied"
	// Allowed is for a payment that has had to wait for its screening, until the leader next reads it.
	Allowed = "screening_allowed"
	Held    = "screening_hold"
	// Unscreened is for one on which the hook gives no valid answer.
	Unscreened = "screening_unavailable"

	OrderRefused = "order_refused"
	OrderExpired = "order_expired"

	// LedgerBusy and LedgerUnreachable are a queue's. They also hold for the payments which have left it for a block.
	LedgerBusy        = "ledger_busy"
	LedgerUnreachable = "ledger_unreachable"

	// forLastLedger is for an onward payment that has gone on to a ledger which cannot be read now.
	forLastLedger = string(transfer.ForRoute)

	InDoubt = "in_doubt"
	Settled = "settled"
)

// The reasons that have one message.
var (
	// PaidByAnother is the reason, in every status, of an order that shows a transfer which it is not known to have made.
	PaidByAnother = payments.Reason{
		Code:    "paid_by_another_order",
		Message: "Its reference has made this transfer, but the nodes show no transaction with this order. Another payment may show the same transfer, so count that once.",
	}
	// SettledUnpaid withholds an order that was in doubt, until it expires.
	SettledUnpaid = payments.Reason{Code: Cancelling, Message: "An operator has found that it never arrived. The gateway will not send it, so its sender must sign a new order."}

	notSent = payments.Reason{
		Code:    Cancelling,
		Message: "The gateway will not send the order. Anyone who has it still can, until its valid_before or until its sender cancels its reference.",
	}
	forReorg = payments.Reason{Code: LedgerBusy, Message: "A reorg has dropped its batch, which is waiting for a block again."}
)

// IsWithheld reports whether a queued payment is never to be sent.
func IsWithheld(why payments.Reason) bool { return why.Code == Cancelling || why.Code == Denied }

// IsRefused reports whether a queued order has a fault of its own, which may or may not pass.
func IsRefused(why payments.Reason) bool {
	return slices.Contains([]client.Obstacle{
		sending.FundsShort, client.RecipientRefused, client.AmountOutOfRange, client.InvalidReference, client.WindingDown,
		sending.Retired, sending.Unsupported, sending.CannotGoOn, OrderRefused, OrderExpired,
	}, client.Obstacle(why.Code))
}

// IsGivenUp reports whether a status says that no ledger will pay a payment.
func IsGivenUp(status payments.Status) bool {
	return status == payments.Failed || status == payments.Cancelled
}

// IsInBatch reports whether a status is that of a batch's member.
func IsInBatch(status payments.Status) bool {
	return status != "" && status != payments.Queued && !IsGivenUp(status)
}

// Doubt says why the ledgers do not show what became of a payment. That takes a reorg which is deeper than a lane waits, or a loss of data.
type Doubt string

// The doubts that name no transaction.
const (
	Erased             Doubt = "A reorg that was deeper than a lane waits has dropped or moved a transaction with which it ended, or one that had run without it."
	Stranded           Doubt = "A reorg that was deeper than a lane waits has dropped it, and its batch cannot run again."
	Revived            Doubt = "A reorg that was deeper than a lane waits has dropped the blocks by which the gateway gave it up, so an order or a batch that was signed earlier may have paid it."
	PaidByEarlierBatch Doubt = "A reorg that was deeper than a lane waits has let a batch make it which had run without it."
	LikeLateOrphan     Doubt = "A repair has let stand a transfer like this order, which may have been delivered after the gateway gave it up."
	LikeLostOrphan     Doubt = "A repair has let stand a transfer like this one, and the database has lost whose it was."
	BeforeUnreadRepair Doubt = "The database has lost data, and the nodes lack the logs of a repair that may have let this payment stand."
	fillErased         Doubt = "Its batch can no longer make its deposit, and the destination no longer shows a fill of it that was final."
	voidedBeforeLoss   Doubt = "A repair has voided it, and the database has since lost data, which may have had an earlier end."
)

// On returns some progress with the doubt for its reason.
func (why Doubt) On(p payments.Progress) payments.Progress {
	p.Reason = payments.Reason{Code: InDoubt, Message: string(why) + " It waits for an operator to settle it, with `trestle gateway settle`."}
	return p
}
