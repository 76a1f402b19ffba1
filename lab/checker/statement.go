package checker

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"trestle.example/trestle/lab/record"
)

// statementLag is how long after a block is final the gateway may still report as if it were not.
const statementLag = time.Minute

// untruth says what is false in the gateway's answers about an acknowledged payment, if anything is.
func (c *cashier) untruth(f fate) string {
	said := f.Exchange.Statement
	switch {
	case f.Exchange.OtherPayment != "":
		return "also as " + f.Exchange.OtherPayment
	case f.Exchange.Refusal != 0:
		return "the same request was also refused: " + f.LastError
	case said.Status == "":
		return "the gateway never said what became of it"
	case said.Status == record.NotFound:
		return "the gateway no longer knows it"
	case said.Sender != f.From || said.Recipient != f.To || said.Amount != f.Amount:
		return fmt.Sprintf("is reported as %s from %s to %s", dollars(int64(said.Amount)), said.Sender, said.Recipient)
	case f.Exchange.HeardEnd != "" && said.IsSettled() && f.Exchange.HeardEnd != said.Status:
		return fmt.Sprintf("its webhook was told %s, and it is reported as %s", f.Exchange.HeardEnd, said.Status)
	case said.IsSettled():
		return cmp.Or(c.untrueEnd(f, said), untrueEvents(f.Exchange.Events, said))
	}
	return cmp.Or(c.untrueProgress(f, said), untrueEvents(f.Exchange.Events, said))
}

// untrueEvents holds a payment's events to the gateway's last statement, which is itself held to the ledgers.
func untrueEvents(events *record.Events, said record.Statement) string {
	if events == nil {
		return ""
	}
	last := events.Last
	switch last.AskedAt = said.AskedAt; {
	case events.Retracted != "":
		return fmt.Sprintf("an event called it %s, and another event followed", events.Retracted)
	case said.IsFinal() && last != said:
		return fmt.Sprintf("its last event says %+v, and it is reported as %+v", last, said)
	}
	return ""
}

// untrueEnd holds a statement that can no longer change to the surviving branches, in every detail.
func (c *cashier) untrueEnd(f fate, said record.Statement) string {
	switch {
	case f.payment == nil && said.Status == "failed":
		return ""
	case said.Status != f.status:
		return fmt.Sprintf("is reported as %s, and the ledgers show %s", said.Status, c.shown(f))
	}
	truth := said
	truth.Ref, truth.Transfer, truth.SecondLeg = f.payment.ref, "", f.secondLeg
	truth.Source = record.Inclusion{Hash: *f.payment.tx, Block: f.payment.in.number}
	if f.transfer != nil {
		truth.Transfer = idOf(c.played, f.chain, f.payment.place)
	}
	if f.status != "owed" { // A debt is reported before its block is final.
		truth.Destination = record.Inclusion{Hash: *f.endedBy, Block: f.endedIn.number}
	}
	if said == truth {
		return ""
	}
	details := func(s record.Statement) string {
		return fmt.Sprintf("transfer %q with reference %s, sent by %v and ended by %v", strings.TrimSpace(s.Transfer+" "+s.SecondLeg), s.Ref, s.Source, s.Destination)
	}
	return fmt.Sprintf("is reported as %s, and the ledgers show %s", details(said), details(truth))
}

// untrueProgress allows for reorgs and delay: a stage must have been reached on some branch, and not be long out of date.
func (c *cashier) untrueProgress(f fate, said record.Statement) string {
	longAgo := c.start.Add(said.AskedAt - statementLag)
	wasOrphaned := len(c.till[orderOf(f.chain, f.Sent)].orphaned) > 0
	var isFalse bool
	switch said.Status {
	case "queued", "sending":
		isFalse = f.transfer != nil && c.sides[f.chain].wasFinal(f.payment.in, longAgo)
	case "sent":
		isFalse = f.payment == nil && !wasOrphaned
	case "delivered":
		isFalse = (f.payment == nil && !wasOrphaned) || (f.transfer != nil && f.transfer.first == nil) || f.IsOnward && said.SecondLeg == ""
	}
	if f.IsOnward && mayWait(c.played.On(int(f.OnwardTo))) { // The gateway may be unable to read its last ledger.
		f.endedIn = nil
	}
	if isFalse || (f.endedIn != nil && f.endedOn.wasFinal(f.endedIn, longAgo)) {
		return fmt.Sprintf("was reported as %s at %s, and the ledgers show %s", said.Status, said.AskedAt.Round(time.Second), c.shown(f))
	}
	return ""
}

func (c *cashier) shown(f fate) string {
	switch {
	case f.payment == nil:
		return "no such payment"
	case f.endedIn == nil:
		return "that it is on its way"
	}
	return fmt.Sprintf("it as %s in %s block %d", f.status, f.endedOn.name, f.endedIn.number)
}

// wasFinal tells whether a surviving block had the deepest lane's confirmations at a moment.
func (s *side) wasFinal(b *block, at time.Time) bool {
	head := s.tip
	for head.published.After(at) {
		head = head.parent
	}
	return head.number+1 >= b.number+s.confirmations[lanes-1]
}
