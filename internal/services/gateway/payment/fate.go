package payment

import (
	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
)

// Fate is as much of a state as a note on the ledger keeps, for a recovery to read back. Its numbers are logged.
type Fate byte

// The fates. An orphan ended on its destination, and a reorg then dropped it from its source.
const (
	WasAccepted Fate = iota
	WasCancelling
	WasDenied
	WasCancelled
	WasFailed
	WasSupplanted // It failed because its reference is used.
	WasFoundPaid  // It is an order that shows the transfer of its reference, which somebody else may have made in another way.
	WasSucceededOrphan
	WasRefundedOrphan
	WasPaidOrphan
	WasOwedOrphan
	WasUnpaidOrphan
	WasUnknownOrphan
	WasRefused // It is a key that has no payment.
)

const (
	reasonLost = "reason_lost"
	lostOrphan = "It ended so, and a reorg dropped it from its source. The database has since lost its transactions."
)

// notedEnds has the end that each fate stands for, if it stands for one.
var notedEnds = map[Fate]payments.Progress{
	WasCancelled:  {Status: payments.Cancelled},
	WasFailed:     {Status: payments.Failed, Reason: payments.Reason{Code: reasonLost, Message: "It failed before the database lost data, which had the reason."}},
	WasSupplanted: {Status: payments.Failed, Reason: payments.Reason{Code: string(client.ReferenceUsed), Message: "Its reference was used or cancelled before the database lost data."}},

	WasSucceededOrphan: Erased.On(payments.Progress{Status: payments.Succeeded}), // Its note does not say whether its delivery stands.
	WasRefundedOrphan:  {Status: payments.Refunded, Reason: payments.Reason{Code: reasonLost, Message: lostOrphan}},
	WasPaidOrphan:      {Status: payments.Voided, Reason: payments.Reason{Code: "void_paid", Message: lostOrphan}},
	WasOwedOrphan:      {Status: payments.Voided, Reason: payments.Reason{Code: "void_owed", Message: lostOrphan}},
	WasUnpaidOrphan:    {Status: payments.Voided, Reason: payments.Reason{Code: "void_refunded", Message: lostOrphan}},
	WasUnknownOrphan:   {Status: payments.Voided, Reason: payments.Reason{Code: "void_unknown", Message: lostOrphan}},
}

// IsOrphan reports whether the fate is an orphan's.
func (was Fate) IsOrphan() bool { return IsInBatch(notedEnds[was].Status) }

// FateOf returns what to note of a payment that is in no batch, or that is an orphan.
func FateOf(p payments.Progress) Fate {
	switch code := p.Reason.Code; {
	case p.Status == payments.Cancelled:
		return WasCancelled
	case p.Status == payments.Failed && code == string(client.ReferenceUsed):
		return WasSupplanted
	case p.Status == payments.Failed:
		return WasFailed
	case p.Status == payments.Succeeded:
		return WasSucceededOrphan
	case p.Status == payments.Refunded:
		return WasRefundedOrphan
	case p.Status == payments.Voided:
		for was := WasPaidOrphan; was < WasUnknownOrphan; was++ {
			if notedEnds[was].Reason.Code == code {
				return was
			}
		}
		return WasUnknownOrphan
	case code == Cancelling:
		return WasCancelling
	case code == Denied:
		return WasDenied
	}
	return WasAccepted
}

// recall brings a payment back to its fate.
func (s State) recall(e Recalled) (Step, error) {
	switch end, hasEnded := notedEnds[e.Fate]; {
	case IsGivenUp(end.Status):
		end.AsOf = s.ReturnedAt
		return s.announce(end), nil
	case hasEnded:
		return s.announce(end), nil
	case e.Fate == WasCancelling:
		return s.wait(notSent, e.Now), nil
	case e.Fate == WasDenied && !IsWithheld(s.Reason):
		return s.withhold(payments.Reason{Code: Denied, Message: "The screening hook denied it before the database lost data."}, e.Now), nil
	}
	return Step{}, ErrUnchanged
}
