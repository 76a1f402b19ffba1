package payroll

import (
	"context"
	"time"

	"trestle.example/trestle/transfer"
)

// SECURITY: a reorg that is deeper than a lane waits frees the reference of a row that has arrived. Only a record of the payment
// can then keep the row from being paid again.

// departure is what results show of a row that has left its payer.
type departure struct {
	wasFinal bool
	seenAt   time.Time // when any first showed it
}

func (d *departure) note(old *Row, from origin) {
	switch old.Result {
	case Sent, Paid, Reduced, Refunded, Owed, Unknown:
		if d.wasFinal = d.wasFinal || old.Result != Sent; d.seenAt.IsZero() || from.modified.Before(d.seenAt) {
			d.seenAt = from.modified
		}
	default:
	}
}

// vanished is the outcome of a row that was paid, by some record, and is not on the ledger.
func vanished(payer Payer, record string) Outcome {
	return Outcome{Result: Unknown, Payer: payer, isFinal: true, Detail: record + ", but the ledger no longer shows it, as after a deep reorg; " +
		"check the recipient's token transfers, and give the row a new reference only if it has not arrived"}
}

// endVanished ends the unpaid rows that earlier runs saw leave a payer. Such a reorg stops the bridge until it is repaired, so on a
// bridge without a repair the results are of another deployment.
func (r *Run) endVanished(ctx context.Context, h *history) error {
	for _, payer := range append([]Payer{r.Payer}, r.earlier...) {
		known := h.of(payer).rows
		gone := those(r.Rows, func(row *Row) bool { return isPending(row) && !known[row].left.seenAt.IsZero() })
		if len(gone) == 0 {
			continue
		}
		repaired, err := r.Bridge.LastRepair(ctx, payer.Direction)
		if err != nil {
			return err
		}
		for _, row := range gone {
			if left := known[row].left; left.wasFinal && !repaired.IsZero() || left.seenAt.Before(repaired) {
				row.Outcome = vanished(payer, "an earlier run sent it")
			}
		}
	}
	return nil
}

// hasVanished reports whether a row that some blocks show as unpaid had been carried out by its gateway before them.
func (r *Row) hasVanished(asOf transfer.AsOf) bool {
	return r.carriedBy != nil && asOf.Reaches(*r.carriedBy)
}
