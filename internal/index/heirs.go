package index

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/protocol"
)

// A retired Vault's debts pass to its successors, so their payments end this index's payouts.

var (
	references = bindings.NewReferences()

	errNewHeir = errors.New("the Vault has a new successor, whose logs must be read too")
)

// readHeirs lists the Vaults that have followed this one, if it is retired.
func (ix *Indexer) readHeirs(ctx context.Context, status bridge.Status, at common.Hash) (heirs []common.Address, err error) {
	if ix.side != protocol.Ashgrove || status.InPhase() != bridge.Retired {
		return nil, nil
	}
	heir, err := bridge.View(ctx, ix.bridge.RPC, status.References, at, references.PackEndpoint(), references.UnpackEndpoint)
	for err == nil && heir != ix.bridge.Bridge && heir != (common.Address{}) && !slices.Contains(heirs, heir) {
		heirs = append(heirs, heir)
		heir, err = bridge.View(ctx, ix.bridge.RPC, heir, at, bridge.Endpoint.PackPredecessor(), bridge.Endpoint.UnpackPredecessor)
	}
	return heirs, err
}

// learnHeirs adds a state's heirs to those whose logs are read, and reports whether any is new.
func (ix *Indexer) learnHeirs(state *State) (isNew bool) {
	for i := 0; state != nil && i < len(state.Heirs); i++ {
		if !slices.Contains(ix.heirs, state.Heirs[i]) {
			ix.heirs, isNew = append(ix.heirs, state.Heirs[i]), true
		}
	}
	return isNew
}

// addInherited records an heir's payment. It counts it in the sum owed, which is otherwise fixed by now, so that none can be hidden.
func (c *collector) addInherited(log *types.Log) error {
	debt, err := bridge.ParseDebt(log)
	if err != nil || !debt.Paid {
		return fmt.Errorf("%w: block %d has a log that no successor made", ErrBadLogs, log.BlockNumber)
	}
	c.enter(log)
	c.totals.Owed++
	c.next()
	c.facts.Debts = append(c.facts.Debts, Debt{c.next(), debt.Creditor, debt.Change, true, debt.Remaining > 0, debt.Remaining == 0})
	return nil
}

// selectUnpaid adds up a creditor's debt from the full payment before a key, through that key.
var selectUnpaid = prepare(`SELECT CAST(SUM(change) AS BIGINT) FROM debts WHERE creditor = $1 AND pos <= $2 AND pos > COALESCE((
	SELECT l.pos FROM debts l WHERE l.creditor = $1 AND l.pos < $2 AND l.paid AND NOT l.in_part ORDER BY l.pos DESC LIMIT 1), 0)`)

// strikeUnpaid voids what an heir's last payment left of this Vault's debt. The heir's repairs, which are not read, must have struck it.
func (t *session) strikeUnpaid(payment Debt) error {
	var unpaid int64
	if _, err := t.scan(selectUnpaid, []any{payment.Creditor[:], payment.Pos}, &unpaid); err != nil || unpaid <= 0 {
		return err
	}
	strike := Debt{Place: payment.Place, Creditor: payment.Creditor, Change: -unpaid}
	strike.Pos--
	if err := t.exec(insertDebt.one, strike.values()...); err != nil {
		return err
	}
	return t.strike(strike)
}
