package payment

import (
	"time"

	"trestle.example/trestle/client/payments"
)

// Postponed means that the screening hook is down, and cannot be asked about a queued payment. It names no reason, so it cannot
// put one that was read earlier in place of a decision.
type Postponed struct{ Until time.Time }

func (Postponed) isEvent() {}

// StandstillAfter is how long a payment may wait for its turn, or its batch for a block, before its queue counts as standing still.
const StandstillAfter = time.Minute

// CannotSend is the code of a reason that lasts until an operator or the ledger does something.
const CannotSend = "cannot_send"

// ForGas is the reason of a queue that no replica could send.
var ForGas = payments.Reason{Code: CannotSend, Message: "The gateway's key has too little coin for gas, or gas costs more than max_fee_gwei."}

// The reasons of a queue that stands still, where no other is known.
var (
	ForStuckBatch = payments.Reason{Code: LedgerBusy, Message: "A batch has waited for a block for over a minute. The gateway's log may say why."}
	ForTurn       = payments.Reason{Code: LedgerBusy, Message: "It has waited for its turn for over a minute. The gateway's log may say why."}
)
