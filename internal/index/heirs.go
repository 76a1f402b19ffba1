package index

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/big"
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

// Bequest is what the successors must owe a creditor at the indexed block, for a payout to be as the index has it.
type Bequest struct {
	Creditor common.Address
	// Unpaid is the least that they must owe, for a payout that is owed.
	Unpaid protocol.Amount
	// Struck marks a payout that their payment fell short of. Whatever they owe now, or have PaidSince, may be that debt restored.
	Struck, PaidSince bool
}

// Holds reports whether the successors' debt to the creditor bears the index out.
func (b Bequest) Holds(owed *big.Int) bool {
	if b.Struck {
		return !b.PaidSince && owed.Sign() == 0
	}
	return amountOf(owed) >= b.Unpaid
}

var selectNextDebts = prepare("SELECT pos, tx, paid FROM debts WHERE creditor = $1 AND pos >= $2 ORDER BY pos LIMIT 3")

// bequest returns what to check of a parked payout that was not paid, or nil if no successor's repair can have changed it.
func (s *Snapshot) bequest(payout Consumed) (*Bequest, error) {
	if !s.Tips[protocol.Ashgrove].State.HeirRepaired {
		return nil, nil
	}
	if payout.Settled == 0 {
		var unpaid sql.NullInt64
		_, err := s.scan(selectUnpaid, []any{payout.Recipient[:], endOf(protocol.Ashgrove)}, &unpaid)
		return &Bequest{Creditor: payout.Recipient, Unpaid: protocol.Amount(max(0, unpaid.Int64))}, err
	}
	debts, err := selectAll(s.session, selectNextDebts, func(rows *sql.Rows) (debt Debt, err error) {
		err = rows.Scan(&debt.Pos, &debt.Tx, &debt.Paid)
		return debt, err
	}, payout.Recipient[:], payout.Settled)
	if len(debts) < 2 || !debts[1].Paid || debts[1].Tx != debts[0].Tx { // This Vault struck it, and no other can restore that.
		return nil, err
	}
	return &Bequest{Creditor: payout.Recipient, Struck: true, PaidSince: len(debts) > 2}, err
}

var selectFullPayments = prepare("SELECT pos, creditor FROM debts WHERE tx = $1 AND paid AND NOT in_part ORDER BY pos")

// mayHavePaidInherited reports whether a transaction ended a debt that was larger than this Vault's own logs account for.
func (s *Snapshot) mayHavePaidInherited(tx common.Hash) (bool, error) {
	if tip := s.Tips[protocol.Ashgrove]; tip == nil || tip.State == nil || tip.State.Inherited == 0 {
		return false, nil
	}
	payments, err := selectAll(s.session, selectFullPayments, func(rows *sql.Rows) (debt Debt, err error) {
		err = rows.Scan(&debt.Pos, &debt.Creditor)
		return debt, err
	}, tx[:])
	if err != nil {
		return false, err
	}
	for _, payment := range payments {
		var unpaid int64
		if _, err := s.scan(selectUnpaid, []any{payment.Creditor[:], payment.Pos}, &unpaid); err != nil || unpaid < 0 {
			return err == nil, err
		}
	}
	return false, nil
}
