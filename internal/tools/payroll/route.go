package payroll

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
)

// Route is a way to get rows onto the ledger.
type Route interface {
	// reserve is how much of the payer's tokens the route will not spend.
	reserve(protocol.Direction) protocol.Amount
	// admit refuses rows that are over the route's own limits.
	admit([]*Row) error
	// offer asks for rows to be paid, and may be called again with the same ones. It may set their Detail, or mark them Failed.
	offer(context.Context, protocol.Direction, []*Row) error
}

// direct sends batches with the payer's own key.
type direct struct {
	bridge *client.Client
	key    client.Key
}

// Direct returns the route of a key. A run that is only planned needs none.
func Direct(bridge *client.Client, key client.Key) Route { return direct{bridge, key} }

func (direct) reserve(protocol.Direction) protocol.Amount { return 0 }

func (direct) admit([]*Row) error { return nil }

func (d direct) offer(ctx context.Context, direction protocol.Direction, rows []*Row) error {
	var batches errgroup.Group
	for part := range slices.Chunk(rows, client.MaxBatch) {
		orders := make([]client.Order, len(part))
		for i, row := range part {
			orders[i] = row.order(direction)
		}
		slices.SortStableFunc(orders, func(a, b client.Order) int { return cmp.Compare(a.Amount, b.Amount) }) // Each change of lane costs gas.
		batches.Go(func() error {
			_, err := d.bridge.SendBatch(ctx, d.key, orders)
			return err
		})
	}
	return batches.Wait()
}
