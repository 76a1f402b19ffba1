package main

import (
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
)

// quote prints what would become of an order. The sender is the file's key, unless that is in a hardware module: a quote
// uses up none of the tries of its PIN.
func (w *wallet) quote(ctx context.Context, order client.Order) error {
	var from common.Address
	if w.file.Key.PKCS11 == (client.PKCS11{}) {
		from, _ = w.address() // A quote needs no key, so one that cannot be read leaves the sender out.
	}
	if order.To == (common.Address{}) {
		order.To = from
	}
	quote, err := w.QuoteOrder(ctx, from, order)
	if err != nil {
		return err
	}
	return w.result(quote, describeFast(quote.Fast)+describeOnward(w.file.Deployment, w.file.Network.Label(order.Onward))+describeQuote(w.file.Deployment, quote))
}

func describeFast(q *client.FastQuote) string {
	if q == nil {
		return ""
	}
	lately := "No deposit like it has been offered lately"
	if q.Offered > 0 {
		lately = fmt.Sprintf("Fillers have paid %d of the last %d like it", q.Filled, q.Offered)
	}
	return fmt.Sprintf("A filler keeps %s, and the recipient gets %s. If nobody fills it, %s arrives in about %s.\n%s. Expect to wait about %s after its block.\n",
		q.Fee, q.Received, q.Fee+q.Received, time.Duration(q.UnfilledSeconds)*time.Second, lately, time.Duration(q.WaitSeconds)*time.Second)
}

func describeOnward(d protocol.Deployment, last string) string {
	if last == "" {
		return ""
	}
	return fmt.Sprintf("It goes to %s as a burn, and from there to %s as a deposit, which waits again. The rest is about the burn.\n", d.Name(protocol.Ashgrove), last)
}
