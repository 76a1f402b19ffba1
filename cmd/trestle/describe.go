package main

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// progressLine summarizes a wait in one line. For a batch, it describes the first transfer that has not ended.
func progressLine(d protocol.Deployment, transfers []transfer.Transfer) string {
	t := transfers[max(0, slices.IndexFunc(transfers, func(t transfer.Transfer) bool { return !t.Ended() }))]
	line := fmt.Sprintf("%-10s  %s", t.Stage, t.Explain(d))
	if t.Refund != nil && !t.Ended() {
		line = fmt.Sprintf("%-10s  %s", t.Stage, t.Refund.Explain(d))
	}
	if len(transfers) > 1 {
		line = t.ID.String() + "  " + line
	}
	return line
}

func describe(d protocol.Deployment, transfers ...transfer.Transfer) string {
	var text description
	for _, t := range transfers {
		fmt.Fprintf(&text, "%s: %s\n", t.Stage, t.Explain(d))
		if t.Kind != "" {
			text.row(t.Kind, "%s, %s from %s to %s", t.ID, t.Amount, t.Sender, t.Recipient)
		}
		if t.Version1 {
			text.row("bridge", "version 1, whose IDs this one uses again, so ask by the transaction")
		}
		text.terms(t)
		text.journey(t, [...]string{d.Name(protocol.Ashgrove), d.Name(protocol.Brindle)})
	}
	return text.String() + describeAsOf(d, transfers[0].AsOf)
}

// labelled returns copies to describe, in which an onward transfer's last ledger has its label, as the other two have.
func labelled(network protocol.Network, transfers ...transfer.Transfer) []transfer.Transfer {
	transfers = slices.Clone(transfers)
	for i := range transfers {
		transfers[i].To = network.Label(transfers[i].To)
	}
	return transfers
}

type description struct{ strings.Builder }

func (text *description) row(label, format string, args ...any) {
	fmt.Fprintf(text, "  %-10s %s\n", label, fmt.Sprintf(format, args...))
}

// terms has what was asked for beyond a payment.
func (text *description) terms(t transfer.Transfer) {
	if fee := t.OrderFee; fee != nil {
		text.row("order fee", "%s more, to %s", fee.Amount, fee.Recipient)
	}
	if t.Onward != nil {
		text.row("onward to", "%s", cmp.Or(t.To, fmt.Sprint("chain ", t.Onward.ChainID)))
	}
	if t.RefundTo != (common.Address{}) {
		text.row("refund to", "%s", t.RefundTo)
	}
	if fill := t.Fill; fill != nil {
		text.row("filled", "%s, after a fee of %s, by %s", fill.Received, fill.Fee, fill.Filler)
		text.row("fill", "%s", describeTx(fill.Tx))
	} else if t.Offer != nil && t.Destination == nil && !t.Ended() {
		text.row("offer", "a fee of %s to whoever pays the recipient by %s", t.Offer.Fee, t.Offer.FillBy.Format(time.RFC3339))
	}
}

// journey has the transactions of each leg, and what is left to do. The ledgers are named by side.
func (text *description) journey(t transfer.Transfer, ledgers [2]string) {
	for leg := &t; leg != nil; leg = leg.Refund {
		if leg != &t {
			text.row("refund", "%s", leg.ID)
		}
		text.row(ledgers[leg.Direction.Source()], "%s", describeTx(leg.Source))
		if leg.Signatures.Need > 0 {
			text.row("signatures", "%s", leg.Signatures)
		}
		if leg.Destination != nil {
			text.row(ledgers[leg.Direction.Destination()], "%s", describeTx(*leg.Destination))
		}
	}
	switch o := cmp.Or(t.Onward, new(transfer.Onward)); {
	case o.Deposit != nil:
		text.row("second leg", "%s", o.Deposit.ID)
		text.journey(*o.Deposit, [...]string{ledgers[protocol.Ashgrove], t.To})
		text.row("as of", "%s block %d and %s block %d, for the second leg", ledgers[protocol.Ashgrove], o.Deposit.AsOf.Ashgrove, t.To, o.Deposit.AsOf.Brindle)
		return
	case o.Forwarded != nil:
		text.row("forwarded", "%s", describeTx(*o.Forwarded))
	case o.Returned != nil:
		text.row("returned", "%s", describeTx(*o.Returned))
	}
	if t.Destination == nil && !t.Ended() && !t.Deadline.IsZero() {
		text.row("deadline", "%s, after which it is refunded and not minted", t.Deadline.Format(time.RFC3339))
	}
	if t.PaidBy != (common.Hash{}) {
		text.row("paid by", "%s", t.PaidBy)
	}
	if t.Version1 && t.Stage == transfer.Owed {
		text.row("to finish", "trestle pay-debt %s", t.Leg().Recipient)
	} else if t.Reason == transfer.ForDelivery || t.Stage == transfer.Owed {
		text.row("to finish", "trestle relay %s", t.ID)
	}
}

func describeAsOf(d protocol.Deployment, asOf transfer.AsOf) string {
	return fmt.Sprintf("As of %s (%s).\n", asOf.Blocks(d), asOf.Time.Format(time.RFC3339))
}

func describeTx(tx transfer.Tx) string {
	switch {
	case tx.Block == 0:
		return tx.Hash.String()
	case tx.Confirmations.Reached():
		return fmt.Sprintf("%s in block %d, final", tx.Hash, tx.Block)
	}
	return fmt.Sprintf("%s in block %d, %s confirmations", tx.Hash, tx.Block, tx.Confirmations)
}

func describeQuote(d protocol.Deployment, q client.Quote) string {
	text := fmt.Sprintf("Lane %d: it waits for %d confirmations and %d signatures.\n", q.Lane, q.Confirmations, q.Signatures) +
		fmt.Sprintf("The caps have room for %s, and %s is on its way.\n", q.Room, q.Ahead) +
		fmt.Sprintf("Transfers range from %s to %s, and the fee for this one is %s coin, besides gas.\n", q.Minimum, q.Maximum, coins(q.FeeWei))
	if q.FinalityTag != protocol.NoTag {
		text += fmt.Sprintf("The confirmations are an estimate: it waits until its block is %s.\n", q.FinalityTag)
	}
	for _, warning := range warningsOf(q) {
		text += "Warning: " + warning + ".\n"
	}
	if q.Refusal != "" {
		text += "It would be refused: " + q.Refusal + ".\n"
	}
	return text + describeAsOf(d, q.AsOf)
}

func warningsOf(q client.Quote) (warnings []string) {
	if q.CapWaitSeconds > 0 {
		warnings = append(warnings, fmt.Sprintf("the caps are nearly spent, so it may wait about %s for them", time.Duration(q.CapWaitSeconds)*time.Second))
	}
	if q.PaidOut != nil {
		warnings = append(warnings, fmt.Sprintf("the bridge is winding down, so it pays out %s", *q.PaidOut))
	}
	return warnings
}

func describeUses(d protocol.Deployment, found client.Uses) string {
	var text strings.Builder
	for _, use := range found.Uses {
		fmt.Fprintf(&text, "%-9s  %s", use.State, use)
		if use.State != client.Unused && use.State != client.Filled && !use.Final {
			text.WriteString(" (not final yet)")
		}
		if use.MayBeFilled {
			text.WriteString("; if it was a fast deposit that a reorg dropped, this cannot tell whether a filler has paid it")
		}
		text.WriteString("\n")
	}
	return text.String() + describeAsOf(d, found.AsOf)
}

func coins(wei *big.Int) string {
	text := new(big.Rat).SetFrac(wei, big.NewInt(params.Ether)).FloatString(6)
	return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
}
