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
	order := client.Order{Direction: p.Direction, To: p.Recipient, Amount: p.Amount, Reference: p.LedgerReference, Onward: p.Onward}
	asRow := order // A payment does not show whether it is one, and a fast row has its filler's fee on top.
	asRow.IsRow = p.Onward == ""
	use, err := t.config.Client.LookUpOrder(ctx, t.config.Key.Address(), asRow)
	made := use.Payment
	if (made.Pays(t.config.Client.Due(order)) || made.Pays(t.config.Client.Due(asRow))) && (p.Direction == protocol.Deposits || !made.Instant) {
		return fmt.Errorf("%w, unless it has been made: %s", store.ErrNotCancellable, use)
	}
	return err
}
