package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
)

// story tells a payment to somebody who answers a customer.
type story struct {
	*payments.Payment
	// source and destination name the ledgers on which the money starts and ends.
	source, destination, home string
}

// storyOf is given the name of the home ledger. A route has that of its other one.
func storyOf(p *payments.Payment, home string) string {
	s := story{p, home, p.Route, home}
	if p.Direction == protocol.Payouts {
		s.source, s.destination = p.Route, cmp.Or(p.Onward, home)
	} else if p.Speed == payments.Instant && !p.AsDeposit {
		s.source = p.Route
	}
	var text strings.Builder
	row := func(label, value string) {
		if strings.ContainsFunc(value, unicode.IsControl) { // A partner's text must not drive the terminal.
			value = fmt.Sprintf("%q", value)
		}
		if value != "" {
			fmt.Fprintf(&text, "  %-14s%s\n", label, value)
		}
	}
	tx := func(label string, tx payments.Tx) {
		if tx != (payments.Tx{}) {
			row(label, fmt.Sprintf("%s, in block %d", tx.Hash, tx.Block))
		}
	}
	fmt.Fprintf(&text, "%s is %s: %s dollars from %s on %s to %s on %s\n", p.ID, p.Status, p.Amount, p.Sender, s.source, p.Recipient, s.destination)
	money, next := s.standing()
	row("The money", money)
	row("Because", p.Reason.Message)
	row("Next", next)
	row("Accepted", p.Created.Format(time.RFC3339))
	tx("Sent by", p.Source)
	tx("Filled by", p.Fill.Tx)
	tx("Sent on by", p.SecondLeg.Source)
	tx("Ended by", p.Destination)
	if p.Transfer.Valid() {
		row("Transfer", p.Transfer.String())
	}
	if p.SecondLeg.Transfer.Valid() {
		row("Second leg", p.SecondLeg.Transfer.String())
	}
	if p.FeePaid != 0 {
		row("Fee", p.FeePaid.String()+" dollars on top, which a refund does not return")
	}
	row("Account", p.Account)
	row("Key", p.IdempotencyKey)
	row("Reference", cmp.Or(p.Reference, p.LedgerReference))
	for _, name := range slices.Sorted(maps.Keys(p.Metadata)) {
		row("Metadata", name+" = "+p.Metadata[name])
	}
	return text.String()
}

// standing says where the money is, and what comes next.
func (s story) standing() (money, next string) {
	const over, again = "Nothing. This is final.", "Nothing. To pay after all, make a new payment under a new key."
	holder := "the treasury"
	if s.Sponsored {
		holder = "the customer"
	}
	refunded := holder
	if s.Onward != "" {
		refunded = s.RefundTo.Hex() + " on " + s.home
	}
	switch code := s.Reason.Code; {
	case code == "in_doubt":
		return "It is not known whether the recipient has it.", "An operator compares it with the ledgers, by `trestle gateway doubts`. Do not pay it again before that."
	case code == "ending":
		return "It is still with " + holder + ", and will not be sent.", "It fails or is cancelled within a few blocks."
	case s.Sponsored && s.Status == payments.Queued && (code == "cancelling" || code == "screening_denied"):
		return "The gateway has not sent it, and never will.", "It ends when the order expires. Until then anybody who has the signed order can have it paid."
	}
	switch s.Status {
	case payments.Queued:
		next = "The gateway sends it within seconds."
		if s.Reason.Code != "" {
			next = "The gateway sends it once that has changed. Until then it can be cancelled."
		}
		return fmt.Sprintf("The gateway has yet to take it from %s on %s.", holder, s.source), next
	case payments.Sending:
		return fmt.Sprintf("It stays with %s until it is in a block of %s.", holder, s.source), "The gateway keeps sending it. It can no longer be cancelled."
	case payments.Sent:
		if next = fmt.Sprintf("The bridge pays the recipient on %s once that block is final.", s.destination); s.Reason.Code == "refunding" {
			next = fmt.Sprintf("The bridge pays it back to %s.", refunded)
		}
		return fmt.Sprintf("It has left %s on %s, and the bridge holds it.", holder, s.source), next
	case payments.Delivered:
		return fmt.Sprintf("The recipient has %s on %s, and can spend it.", s.arrived(), s.destination), "It succeeds once its blocks are final. Nobody needs to act."
	case payments.Owed:
		return "The bridge keeps it as a debt, because the dollar's issuer blocks the account that is to get it.", "It is paid once the issuer lifts the block. Do not pay it again."
	case payments.Succeeded:
		return fmt.Sprintf("The recipient got %s on %s.", s.arrived(), s.destination), over
	case payments.Refunded:
		return fmt.Sprintf("The recipient did not get it, and the bridge paid %s back to %s.", s.arrived(), refunded), again
	case payments.Voided:
		return "A repair of the bridge struck it.", "Nothing. The reason says who has the money."
	}
	if s.Reason.Code == "reference_used" || s.Reason.Code == "row_paid" {
		return "This payment took none, but another has its reference.", "Find that one before you pay again."
	}
	return "This payment never took it from " + holder + ", and never will.", again
}

func (s story) arrived() string {
	amount := s.Amount
	if s.Fill.Tx != (payments.Tx{}) {
		amount = s.Fill.Received
	} else if s.PaidOut != nil {
		amount = *s.PaidOut
	}
	return amount.String() + " dollars"
}
