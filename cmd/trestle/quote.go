package main

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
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
	return w.result(quote, describeQuote(w.file.Deployment, quote))
}
