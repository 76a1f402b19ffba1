package main

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/client"
)

// progressLine is one line on a wait. Of a batch, it follows the first transfer that has not ended.
func progressLine(transfers []client.Transfer) string {
	t := transfers[max(0, slices.IndexFunc(transfers, func(t client.Transfer) bool { return !t.Ended() }))]
	line := fmt.Sprintf("%-10s  %s", t.Stage, t.Explain())
	if t.Refund != nil && !t.Ended() {
		line = fmt.Sprintf("%-10s  %s", t.Stage, t.Refund.Explain())
	}
	if len(transfers) > 1 {
		line = t.ID.String() + "  " + line
	}
	return line
}

func describe(transfers ...client.Transfer) string {
	var text strings.Builder
	row := func(label, format string, args ...any) {
		fmt.Fprintf(&text, "  %-10s %s\n", label, fmt.Sprintf(format, args...))
	}
	crossing := func(t client.Transfer) {
		row(t.Direction.Source(), "%s", describeTx(t.Source))
		if t.Signatures.Need > 0 {
			row("signatures", "%s", t.Signatures)
		}
		if t.Destination != nil {
			row(t.Direction.Destination(), "%s", describeTx(*t.Destination))
		}
	}
	for _, t := range transfers {
		fmt.Fprintf(&text, "%s: %s\n", t.Stage, t.Explain())
		if t.Kind != "" {
			row(t.Kind, "%s, %s from %s to %s", t.ID, t.Amount, t.Sender, t.Recipient)
		}
		crossing(t)
		if t.Refund != nil {
			row("refund", "%s", t.Refund.ID)
			crossing(*t.Refund)
		}
		if t.Destination == nil && !t.Ended() && !t.Deadline.IsZero() {
			row("deadline", "%s, after which it is refunded and not minted", t.Deadline.Format(time.RFC3339))
		}
		if t.Reason == client.ForDelivery || t.Stage == client.Owed {
			row("to finish", "trestle relay %s", t.ID)
		}
	}
	return text.String()
}

func describeTx(tx client.Tx) string {
	switch {
	case tx.Block == 0:
		return tx.Hash.String()
	case tx.Confirmations.Reached():
		return fmt.Sprintf("%s in block %d, final", tx.Hash, tx.Block)
	}
	return fmt.Sprintf("%s in block %d, %s confirmations", tx.Hash, tx.Block, tx.Confirmations)
}

func describeQuote(q client.Quote) string {
	text := fmt.Sprintf("Lane %d: it waits for %d confirmations and %d signatures.\n", q.Lane, q.Confirmations, q.Signatures) +
		fmt.Sprintf("The caps have room for %s, and %s is on its way.\n", q.Room, q.Ahead) +
		fmt.Sprintf("The smallest transfer is %s, and the fee is %s coin, besides gas.\n", q.Minimum, coins(q.FeeWei))
	if !q.Fits {
		text += "It may have to wait for the caps to refill.\n"
	}
	if q.Paused {
		text += "The bridge is paused, and takes no transfers.\n"
	}
	return text
}

func describeBalance(b client.Balance) string {
	text := fmt.Sprintf("%s\n  ashgrove  %s dollars, and %s coin for gas\n  brindle   %s backed tokens, and %s coin for gas\n",
		b.Address, b.Ashgrove.Tokens, coins(b.Ashgrove.CoinWei), b.Brindle.Tokens, coins(b.Brindle.CoinWei))
	if b.Owed > 0 {
		text += fmt.Sprintf("  owed      %s dollars, which the Vault keeps until the dollar's issuer lets it pay\n", b.Owed)
	}
	return text
}

func coins(wei *big.Int) string {
	text := new(big.Rat).SetFrac(wei, big.NewInt(params.Ether)).FloatString(6)
	return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
}
