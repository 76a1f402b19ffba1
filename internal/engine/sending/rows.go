package sending

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// MaxRows is the most rows of a payroll in one batch.
const MaxRows = 250

// RowPayer is who has paid a payroll's row, and in which block of its source. Both are zero if nobody has.
// The row stays used if that deposit is refunded.
type RowPayer struct {
	Account common.Address
	Block   uint64
}

// RowPaidError comes with the refusal of a row that another account has paid. A reorg can still undo that payment.
type RowPaidError struct{ RowPayer }

func (e *RowPaidError) Error() string {
	return fmt.Sprintf("%s has paid this row of a payroll, in block %d", e.Account, e.Block)
}

// Has reports whether the route's contracts have a feature for the transfers of a direction.
func (c *Client) Has(ctx context.Context, direction protocol.Direction, feature bridge.Feature) (bool, error) {
	at, err := c.Source(direction).LookCurrent(ctx)
	if err != nil {
		return false, err
	}
	features, err := at.Features(ctx)
	return features.Has(feature), err
}

// rowPayers returns the payer of each order that is a row, given a claim on each text. It is nil if none is, or if the end has no rows.
// A row is the same with and without its route's name.
func rowPayers(ctx context.Context, at *reading.View, orders []Order, texts []reading.Claim) ([]RowPayer, error) {
	if !slices.ContainsFunc(orders, func(o Order) bool { return o.IsRow }) {
		return nil, nil
	}
	features, err := at.Features(ctx)
	if err != nil {
		return nil, err
	}
	asked, hashes := slices.Clone(orders), make([]common.Hash, len(orders))
	var places []int
	for i, order := range orders {
		hashes[i] = texts[i].Hash
		if twin := at.RouteTwin(order.Reference); twin != "" {
			asked, hashes, places = append(asked, order), append(hashes, reading.Text(twin).Ref()), append(places, i)
		}
	}
	payers, err := readRows(ctx, at, features.Parts.Rows, asked, func(i int) common.Hash { return hashes[i] })
	if err != nil || payers == nil {
		return nil, err
	}
	for n, i := range places {
		payers[i] = cmp.Or(payers[i], payers[len(orders)+n])
	}
	return payers[:len(orders)], nil
}

// rowsPaidUntied returns the refusal of each row that any account paid on another route with release 0.4.0, by its index.
func (c *Client) rowsPaidUntied(ctx context.Context, source *reading.View, orders []Order) (map[int]error, error) {
	isUntied := func(o Order) bool { return o.IsRow && !transfer.IsTied(c.Network, o.Reference) }
	if !slices.ContainsFunc(orders, isUntied) {
		return nil, nil
	}
	found, err := reading.AskOtherRoutes(ctx, c.Reader, source, func(ctx context.Context, v *reading.View) ([]RowPayer, error) {
		return readRows(ctx, v, v.Rows, orders, func(i int) common.Hash { return orders[i].Ref() })
	})
	refusals := map[int]error{}
	for route, payers := range found {
		for i, payer := range payers {
			if payer != (RowPayer{}) && isUntied(orders[i]) {
				refusals[i] = fmt.Errorf("%s has paid this row on the route %s, in block %d", payer.Account, route, payer.Block)
			}
		}
	}
	return refusals, err
}

// readRows is rowPayers for a record of rows, which is zero if there is none.
func readRows(ctx context.Context, at *reading.View, record common.Address, orders []Order, textOf func(int) common.Hash) (_ []RowPayer, err error) {
	if record == (common.Address{}) {
		return nil, nil
	}
	const rowsPerCall = 1_000
	payers := make([]RowPayer, len(orders))
	_, err = ethrpc.Each(ctx, at.RPC, (len(orders)-1)/rowsPerCall+1, func(ctx context.Context, call int) (none struct{}, _ error) {
		first, end := call*rowsPerCall, min((call+1)*rowsPerCall, len(orders))
		var texts, payments []byte
		for i := first; i < end; i++ {
			texts, payments = append(texts, textOf(i).Bytes()...), protocol.AppendPayment(payments, orders[i].To, min(orders[i].least(), protocol.MaxAmount))
		}
		found, err := bridge.View(ctx, at.RPC, record, at.Head.Hash, bridge.Rows.PackPayersOf(texts, payments), bridge.Rows.UnpackPayersOf)
		if err == nil && len(found) != end-first {
			err = fmt.Errorf("%s does not say who has paid the rows; %w", record, bridge.ErrOtherContract)
		}
		for i := first; err == nil && i < end; i++ {
			if orders[i].IsRow {
				payers[i] = RowPayer{found[i-first].Account, found[i-first].BlockNumber}
			}
		}
		return none, err
	})
	return payers, at.Named(err)
}
