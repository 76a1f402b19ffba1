package treasury

import (
	"context"
	"fmt"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// CheckUnpaid returns store.ErrNotCancellable if a payment's ledger reference has made it already, at either speed.
// That can be under a key that has been pruned, or by another program.
func (t *Treasury) CheckUnpaid(ctx context.Context, p payments.Payment) error {
	for _, source := range protocol.Directions {
		if source == protocol.Deposits && p.Direction == protocol.Payouts {
			continue
		}
		found, err := t.config.Client.LookUp(ctx, source, t.config.Key.Address(), client.Text(p.LedgerReference))
		if err != nil {
			return err
		}
		use := found.Uses[0]
		if made := use.Payment; made != nil && made.To == p.Recipient && (made.Amount == p.Amount || made.Amount-protocol.Offer{FeeBps: made.FillFeeBps}.Fee(made.Amount) == p.Amount) &&
			made.Instant == (source != p.Direction) { // A fast row has its filler's fee on top.
			return fmt.Errorf("%w, unless it has been made: %s", store.ErrNotCancellable, use)
		}
	}
	return nil
}
