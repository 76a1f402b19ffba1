package sending

import (
	"context"
	"errors"
	"fmt"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
)

// MayPay reports whether the ledger has paid a signed order itself, or still could, given the time of a block that is final there.
// An order whose reference was used before the nodes' oldest logs or transactions counts as unpaid, as it does for MadeBy.
func (c *Client) MayPay(ctx context.Context, a Authorization, finalTime uint64) (bool, error) {
	use, err := c.LookUpOrder(ctx, a.From, a.Order)
	if errors.Is(err, reading.ErrRefused) || errors.Is(err, ethrpc.ErrNoLog) || ethrpc.IsPruned(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	hasTime := a.ValidBefore > finalTime
	if use.State == reading.Unused {
		return hasTime, nil
	} else if hasTime && !use.Final {
		return false, fmt.Errorf("%w until the use of %v is final", reading.ErrCannotTell, use.Reference)
	} else if !a.isPaidBy(use.Payment) {
		return false, nil
	}
	tx, err := c.Source(a.Direction).Nodes.Transaction(ctx, use.Payment.Tx)
	if errors.Is(err, ethrpc.ErrNotFound) {
		return false, nil
	}
	return err == nil && a.isIn(tx.Data()), err
}
