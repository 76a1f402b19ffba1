package payment

import (
	"errors"
	"fmt"

	"trestle.example/trestle/client/payments"
)

// Decision is what an operator says of a payment that is in doubt: the status that it is to end with, or Unpaid.
type Decision string

// Unpaid means that the recipient does not have the money, and is to get it.
const Unpaid Decision = "unpaid"

// Decisions lists them all.
var Decisions = []Decision{Decision(payments.Succeeded), Decision(payments.Refunded), Decision(payments.Voided), Unpaid}

var beingMadeGood = payments.Reason{Code: InDoubt, Message: "An operator has begun to settle it as unpaid. If `trestle gateway settle` has stopped, run it again."}

// settle takes an operator's word, unless the ledgers or an earlier end may contradict it.
func (s State) settle(e Decided) (Step, error) {
	end, status := s.Progress, payments.Status(e.Decision)
	switch {
	case e.Decision == Unpaid:
		return s.settleAsUnpaid(e)
	case s.Reason == beingMadeGood:
		return Step{}, fmt.Errorf("it has been settled as %s, and a new payment may be on its way; say that again to finish", Unpaid)
	case s.Status.Ended() && status != s.Status:
		return Step{}, fmt.Errorf("it has ended as %s, which never changes, so say that or %s", s.Status, Unpaid)
	case status == e.Shown.Status:
		return s.endAsSettled(e.Shown), nil
	case !e.Shown.Status.Ended() && (e.MayRun || e.Shown.Status != payments.Sending):
		return Step{}, e.errUndecided()
	case !s.Status.Ended() && e.Shown.Status == payments.Voided: // That transaction only passed over its copy.
		end.Destination = payments.Tx{}
	}
	end.Status, end.Reason = status, payments.Reason{Code: Settled, Message: "An operator has found that it ended so."}
	return s.endAsSettled(end), nil
}

// settleAsUnpaid has a payment of the treasury sent again. If it has ended, a new payment takes its place.
func (s State) settleAsUnpaid(e Decided) (Step, error) {
	hasComeBack := e.Shown.Status == payments.Refunded || e.Shown.Reason.Code == "void_refunded"
	switch {
	case e.IsRepeated, !hasComeBack && (e.Shown.Status != payments.Sending || e.MayRun || e.AwaitsRepair):
		return Step{}, fmt.Errorf("it could be paid twice, because it is %s", e.Evidence)
	case !s.Status.Ended() && hasComeBack:
		return Step{}, errors.New("its transfer has come back, so settle it as refunded or voided, and pay under a new key")
	case !s.Status.Ended() && s.IsOrder:
		step := s.wait(SettledUnpaid, e.Now)
		step.IsNews = true
		return step, nil
	case !s.Status.Ended():
		return s.announce(payments.Progress{Status: payments.Queued}), nil
	}
	step := s.endAsSettled(s.Progress)
	step.Reason = payments.Reason{Code: Settled, Message: "A deep reorg erased it."}
	switch {
	case s.Status != payments.Succeeded || s.IsOrder || e.NextKey == "":
	case e.IsMadeGood:
		step.Reason.Message += " The payment with the key " + e.NextKey + " makes it good."
	default: // SECURITY: the decision is stored before the new payment, so that no other decision can follow that.
		step = Step{State: s, NeedsMakingGood: true}
		step.Reason = beingMadeGood
	}
	return step, nil
}

// settleGivenUp only records the decision, since the payment keeps its status.
func (s State) settleGivenUp(e Decided) (Step, error) {
	switch {
	case !e.Shown.Status.Ended() && (e.Shown.Status != payments.Sending || e.MayRun || e.AwaitsRepair):
		return Step{}, e.errUndecided()
	case e.Decision == Unpaid && e.Shown.Status == payments.Succeeded:
		return Step{}, fmt.Errorf("it has been paid: it is %s", e.Evidence)
	}
	message := fmt.Sprintf("After a deep reorg, an operator has settled it as %s. It is %s.", e.Decision, e.Evidence)
	return s.announce(payments.Progress{Status: s.Status, Reason: payments.Reason{Code: Settled, Message: message}}), nil
}

func (s State) endAsSettled(end payments.Progress) Step {
	step := s.announce(end)
	step.NeedsNote = true
	return step
}

func (e Decided) errUndecided() error {
	return fmt.Errorf("the ledgers may still change it, so try again later; it is %s", e.Evidence)
}
