package payment

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/transfer"
)

const (
	defaultHoldSeconds = 60
	maxMessageRunes    = 500
)

var (
	// ErrUnchanged means that the payment has taken the event in already, or knows better.
	ErrUnchanged = errors.New("the payment stays as it is")
	// ErrTooLate means that the payment has left the phase in which the event could happen.
	ErrTooLate = errors.New("the payment has moved on")
)

// Next returns what an event makes of a payment. After any error the payment stays as it is.
func Next(s State, event Event) (Step, error) {
	switch {
	case s.Status == payments.Queued:
		return s.whileQueued(event)
	case IsGivenUp(s.Status):
		return s.onceGivenUp(event)
	case s.Status.Ended():
		return s.onceEnded(event)
	case s.Reason.Code == InDoubt:
		return s.whileInDoubt(event)
	}
	return s.whileInBatch(event)
}

// whileQueued is for a payment that nothing which the gateway has signed can pay.
func (s State) whileQueued(event Event) (Step, error) {
	isWithheld := IsWithheld(s.Reason)
	switch e := event.(type) {
	case Cancel:
		if !s.IsOrder {
			return s.giveUp(payments.Cancelled, payments.Reason{}, transfer.AsOf{}), nil
		} else if s.Reason.Code == Cancelling {
			return Step{}, ErrUnchanged
		}
		return s.withhold(notSent, e.Now), nil

	case Screened:
		return s.screened(e)

	case Blocked:
		if isWithheld && e.Reason.Code != s.Reason.Code { // It was withheld after it was judged.
			return Step{}, ErrUnchanged
		}
		return s.wait(e.Reason, e.Until), nil

	case Unblocked:
		if isWithheld || s.Due.IsZero() {
			return Step{}, ErrUnchanged
		}
		return s.wait(payments.Reason{}, time.Time{}), nil

	case Postponed:
		if isWithheld || s.Reason.Code == Allowed {
			return Step{}, ErrUnchanged
		}
		return s.wait(s.Reason, e.Until), nil

	case FoundPaid: // The leader finds its transfer when it next reads it, which must not be after a long hold.
		return s.whileQueued(Unblocked{})

	case FloatDry:
		if isWithheld || s.ReturnedAt != (transfer.AsOf{}) { // SECURITY: a deep reorg could still have its earlier batch pay it from the float.
			return Step{}, ErrUnchanged
		}
		step := s.wait(payments.Reason{}, time.Time{})
		step.GoesAsDeposit = true
		return step, nil

	case Unpayable:
		// "Cancelled" would hide that another order with its reference has paid its recipient.
		if s.Reason.Code == Cancelling && e.Reason.Code != string(client.ReferenceUsed) {
			return s.giveUp(payments.Cancelled, payments.Reason{}, e.AsOf), nil
		}
		return s.giveUp(payments.Failed, e.Reason, e.AsOf), nil

	case Sealed:
		if isWithheld && !e.IsFound { // SECURITY: a withheld payment may be only in a batch that is not sent.
			break
		}
		e.As.Status = cmp.Or(e.As.Status, payments.Sending)
		step, err := s.stayInBatch(e.As)
		step.IsNews = e.As.Status != payments.Sending || e.As.Reason.Code == InDoubt
		step.NeedsNote = e.IsFound && !e.HasTag && e.As.Reason.Code != InDoubt
		return step, err

	case Doubted:
		return s.announce(e.Progress()), nil

	case Recalled:
		return s.recall(e)
	}
	return Step{}, ErrTooLate
}

// SECURITY: only "allow" lets a payment go, and nothing takes back a denial.
func (s State) screened(e Screened) (Step, error) {
	reason := func(code, fallback string) payments.Reason {
		return payments.Reason{Code: code, Message: fmt.Sprintf("%.*s", maxMessageRunes, cmp.Or(e.Message, fallback))}
	}
	askAgain := e.Now.Add(time.Duration(cmp.Or(e.RetryAfter, defaultHoldSeconds)) * time.Second)
	if s.IsOrder && askAgain.After(e.Deadline) {
		askAgain = e.Deadline
	}
	switch denial := reason(Denied, "The screening hook denied it."); {
	case IsWithheld(s.Reason) && e.Action == payments.Deny:
		return Step{}, ErrUnchanged
	case IsWithheld(s.Reason):
		return Step{}, ErrTooLate
	case e.Action == payments.Deny && (s.IsOrder || e.HasLedgerReference):
		return s.withhold(denial, e.Now), nil
	case e.Action == payments.Deny:
		return s.giveUp(payments.Failed, denial, transfer.AsOf{}), nil
	case s.Reason.Code == Allowed: // A posted decision can overtake the answer that held the payment.
		return Step{}, ErrUnchanged
	case e.Action == payments.Allow:
		return s.wait(payments.Reason{Code: Allowed, Message: "The screening hook has allowed it."}, e.Now), nil
	case e.Action == payments.Hold:
		return s.wait(reason(Held, "The screening hook holds it."), askAgain), nil
	}
	return s.wait(reason(Unscreened, "The screening hook's answer did not have exactly one of allow, deny or hold for it."), askAgain), nil
}

// whileInBatch is for a payment that something signed may pay.
//
// SECURITY: so it can be neither cancelled nor failed, and only Returned takes it back to its queue.
func (s State) whileInBatch(event Event) (Step, error) {
	switch e := event.(type) {
	case Seen:
		now := s.interpret(e)
		if isSame(s.Progress, now) {
			return Step{}, ErrUnchanged
		}
		return s.stayInBatch(now)

	case Returned:
		if s.Fill.Final && !s.IsOrder { // An order stays one lot, about which the destination is asked before it is given up.
			return s.announce(fillErased.On(payments.Progress{Status: payments.Sending})), nil
		}
		return s.announce(payments.Progress{Status: payments.Queued}), nil

	case Doubted:
		return s.announce(e.Progress()), nil
	}
	return Step{}, ErrTooLate
}

// interpret returns the progress that a look at the ledgers gives a member of a batch.
func (s State) interpret(e Seen) payments.Progress {
	now, isInNoBlock := e.Progress, e.Status == payments.Sending
	if isInNoBlock && s.Fill.Final { // A fill outlives its deposit. Nothing follows it then, so only a final one is still shown.
		now.Fill = s.Fill
	} else if now.Source == s.Source { // A debt is followed without the logs of its sending.
		now.FeePaid = cmp.Or(now.FeePaid, s.FeePaid)
	}
	if now.UnreadUntil = s.UnreadUntil; s.Reason.Code == forLastLedger {
		now.UnreadUntil = now.AsOf.Ashgrove
	}
	switch {
	case now.Reason.Code == forLastLedger && now.Source == s.Source: // Not to have read its last ledger takes back nothing.
		now.Status, now.SecondLeg, now.Destination = s.Status, s.SecondLeg, s.Destination
	case isInNoBlock && e.IsStranded:
		return Stranded.On(now)
	case now.Status == payments.Voided && s.LostUpTo > 0 && now.Source.Block <= s.LostUpTo: // It may be a copy of a payment that had succeeded.
		now.Status = payments.Sent
		return voidedBeforeLoss.On(now)
	case s.Reason.Code == PaidByAnother.Code:
		now.Reason = s.Reason
	case isInNoBlock && (s.Status != payments.Sending || s.Reason == forReorg):
		now.Reason = cmp.Or(now.Reason, forReorg)
	}
	return now
}

// whileInDoubt is for a payment that has not ended, and that the gateway neither sends nor follows.
func (s State) whileInDoubt(event Event) (Step, error) {
	if e, is := event.(Decided); is {
		return s.settle(e)
	}
	return Step{}, ErrTooLate
}

// onceEnded is for a payment that has succeeded, or been refunded or voided. Its status never changes again.
func (s State) onceEnded(event Event) (Step, error) {
	switch e := event.(type) {
	case Returned: // A reorg has dropped it from its source, so only a note can keep its key.
		return Step{State: s, NeedsNote: true}, nil

	case Doubted:
		if isSame(s.Progress, e.End) && s.AsOf == e.End.AsOf {
			return s.announce(e.Why.On(s.Progress)), nil
		}

	case Decided:
		if s.Reason.Code == InDoubt {
			return s.settle(e)
		}
	}
	return Step{}, ErrTooLate
}

// onceGivenUp is for a payment that has failed or been cancelled. The gateway shows that only once its note is final, and the status
// then never changes. Until then, a recovery can find that it had another end before a loss.
func (s State) onceGivenUp(event Event) (Step, error) {
	switch e := event.(type) {
	case Doubted:
		if s.Reason.Code == InDoubt {
			return Step{}, ErrUnchanged
		}
		return s.announce(e.Why.On(payments.Progress{Status: s.Status})), nil

	case Decided:
		if s.Reason.Code == InDoubt {
			return s.settleGivenUp(e)
		}

	case Recalled:
		if end := notedEnds[e.Fate]; IsGivenUp(end.Status) && end.Status != s.Status {
			return s.recall(e)
		}

	case FoundPaid: // The leader then finds its transfer.
		return s.wait(payments.Reason{}, time.Time{}), nil
	}
	return Step{}, ErrTooLate
}

func (s State) announce(now payments.Progress) Step {
	s.Progress, s.Due = now, time.Time{}
	return Step{State: s, IsNews: true}
}

func (s State) stayInBatch(now payments.Progress) (Step, error) {
	if !IsInBatch(now.Status) {
		return Step{}, fmt.Errorf("a member of a batch cannot have the status %q", now.Status)
	}
	return s.announce(now), nil
}

func (s State) wait(why payments.Reason, until time.Time) Step {
	s.Progress, s.Due = payments.Progress{Status: payments.Queued, Reason: why}, until
	return Step{State: s}
}

func (s State) withhold(why payments.Reason, now time.Time) Step {
	step := s.wait(why, now)
	step.NeedsNote = s.IsOrder
	return step
}

// giveUp keeps to an end that the payment had before a loss. Its AsOf is the block that a deep reorg would have to drop to pay it after all.
func (s State) giveUp(status payments.Status, why payments.Reason, asOf transfer.AsOf) Step {
	end := payments.Progress{Status: status, Reason: why}
	if noted := notedEnds[s.Noted]; IsGivenUp(noted.Status) && noted.Status != status {
		end = noted
	}
	end.AsOf = cmp.Or(s.ReturnedAt, asOf)
	return s.announce(end)
}

// isSame reports whether there is no news for the company. Later blocks alone are none.
func isSame(a, b payments.Progress) bool {
	return a.Status == b.Status && a.Reason.Code == b.Reason.Code && a.Transfer == b.Transfer && a.Source == b.Source && a.Destination == b.Destination &&
		a.Fill == b.Fill && a.SecondLeg == b.SecondLeg && a.FeePaid == b.FeePaid && (a.PaidOut == b.PaidOut || a.PaidOut != nil && b.PaidOut != nil && *a.PaidOut == *b.PaidOut)
}
