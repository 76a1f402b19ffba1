package payroll

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/protocol"
)

// Channel is a way to get rows onto the ledger.
type Channel interface {
	// reserve is how much of the payer's tokens the channel will not spend.
	reserve(protocol.Direction) protocol.Amount
	// admit refuses rows that are over the channel's own limits. The payer has so much to spare, which is enough for them alone.
	admit(_ context.Context, _ protocol.Direction, _ []*Row, spare protocol.Amount) error
	// announce gives rows the Detail that must be on record before they are offered.
	announce([]*Row)
	// refused decides about a pending row that the bridge would refuse now. That may pass, so one that is on its way has not failed.
	refused(row *Row, why string)
	// offer asks for rows to be paid, and may be called again with the same ones. It may set their Detail, or mark them Failed.
	offer(context.Context, protocol.Direction, []*Row) error
}

// direct sends batches with the payer's own key.
type direct struct {
	bridge *sending.Client
	key    client.Key
}

// Direct returns the channel of a key. A run that is only planned needs none.
func Direct(bridge *sending.Client, key client.Key) Channel {
	return direct{bridge.Skipping(sending.SkipRoute), key} // Plan has checked the rows.
}

func (direct) reserve(protocol.Direction) protocol.Amount { return 0 }

func (d direct) admit(ctx context.Context, direction protocol.Direction, rows []*Row, _ protocol.Amount) error {
	err := d.bridge.CheckQueue(ctx, ordersOf(rows, direction))
	if errors.Is(err, client.ErrRefused) {
		return fmt.Errorf("%w\nA payroll has the usual lifetime, so pay it in parts, or through a gateway, which waits", err)
	}
	return err
}

func (direct) announce([]*Row) {}

func (direct) refused(row *Row, why string) { row.giveUp(why) }

func (d direct) offer(ctx context.Context, direction protocol.Direction, rows []*Row) error {
	if len(rows) == 0 {
		return nil
	}
	size, err := d.bridge.BatchSize(ctx, rows[0].order(direction))
	if err != nil {
		return err
	}
	if len(rows) > size { // Each batch is judged without the others.
		if err := d.admit(ctx, direction, rows, 0); err != nil {
			return err
		}
	}
	var batches errgroup.Group
	fresh, lots := those(rows, func(row *Row) bool { return row.lot == nil }), lotsAmong(rows)
	if len(fresh) > 0 {
		size = cmp.Or(fresh[0].run.lots.mostRows, size)
	}
	batches.Go(func() error { return d.resend(ctx, lots) })
	batches.Go(func() error { return d.send(ctx, direction, fresh, size) })
	return batches.Wait()
}

// send sends batches of a size at once, and halves any that the nodes find too large.
func (d direct) send(ctx context.Context, direction protocol.Direction, rows []*Row, size int) error {
	var batches errgroup.Group
	for part := range slices.Chunk(rows, size) {
		batches.Go(func() error {
			sorted := slices.Clone(part)
			slices.SortStableFunc(sorted, func(a, b *Row) int { return cmp.Compare(a.Amount, b.Amount) }) // Each change of lane costs gas.
			run := part[0].run
			lots, err := run.recordLots(ctx, sorted)
			if err != nil {
				return err
			}
			if err = d.sendBatch(ctx, sorted, direction); errors.Is(err, client.ErrRefused) {
				run.forgetLots(lots...)
				lots = nil
			}
			switch {
			case !errors.Is(err, client.ErrTooLarge) || len(part) == 1:
				return err
			case len(lots) > 0: // SECURITY: a node may have taken it all the same.
				return d.resend(ctx, lots)
			}
			return d.send(ctx, direction, part, (len(part)+1)/2)
		})
	}
	return batches.Wait()
}

// resend sends each lot as it was, which repays any filler that has paid it. One that is too large is left to reviewLots.
func (d direct) resend(ctx context.Context, lots []*lot) error {
	var batches errgroup.Group
	for _, l := range lots {
		batches.Go(func() error {
			err := d.sendBatch(ctx, l.rows, protocol.Deposits)
			if l.isTooLarge = errors.Is(err, client.ErrTooLarge) && len(l.rows) > 1; l.isTooLarge {
				return nil
			}
			return err
		})
	}
	return batches.Wait()
}

func (d direct) sendBatch(ctx context.Context, rows []*Row, direction protocol.Direction) error {
	_, err := d.bridge.SendBatch(ctx, d.key, ordersOf(rows, direction))
	for _, row := range rows {
		if !errors.Is(err, client.ErrRefused) {
			row.mayBeSent, row.isOnlyForetold = true, false
		}
	}
	return err
}
