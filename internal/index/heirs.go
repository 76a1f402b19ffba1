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

// A retired Vault's debts pass to its successors, so their payments and repairs end this index's payouts.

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

// addInherited records an heir's payment or repair. It counts a payment in the sum owed, which is otherwise fixed by now, so that
// none can be hidden.
func (c *collector) addInherited(log *types.Log) error {
	debt, err := bridge.ParseDebt(log)
	if err != nil || log.Topics[0] == bridge.ParkedTopic {
		return fmt.Errorf("%w: block %d has a log that no successor made", ErrBadLogs, log.BlockNumber)
	}
	if c.enter(log); debt.Paid {
		c.totals.Owed++
	}
	c.next()
	change := Debt{c.next(), debt.Creditor, debt.Change, debt.Paid, debt.Remaining > 0 || debt.Restored, !debt.Paid, clears(debt)}
	c.facts.Inherited = append(c.facts.Inherited, Inherited{change, debt.AfterRepair})
	return nil
}

// selectUnpaid adds up a creditor's debt from the full payment before a key, through that key.
var selectUnpaid = prepare(`SELECT CAST(COALESCE(SUM(change), 0) AS BIGINT) FROM debts WHERE creditor = $1 AND pos <= $2 AND pos > COALESCE((
	SELECT l.pos FROM debts l WHERE l.creditor = $1 AND l.pos < $2 AND l.paid AND NOT l.in_part ORDER BY l.pos DESC LIMIT 1), 0)`)

// selectStruckByHeirs gives what heirs have struck of this Vault's debt and not restored, and how many strikes of their own came meanwhile.
var selectStruckByHeirs = prepare(`SELECT CAST(COALESCE(-SUM(change), 0) AS BIGINT), COUNT(CASE WHEN change = 0 THEN 1 END)
	FROM debts WHERE creditor = $1 AND by_heir`)

// inherit stores this Vault's share of what an heir did to a debt. A strike takes the heir's own payouts first, as a sound repair
// does, and a restoration goes to this Vault's first.
//
// SECURITY: this Vault's unpaid debt must never exceed what the heir owes, or a later payout of the heir's would pass for it.
func (t *session) inherit(log Inherited) error {
	var unpaid, struck, ownStrikes int64
	if _, err := t.scan(selectUnpaid, []any{log.Creditor[:], log.Pos}, &unpaid); err != nil {
		return err
	}
	if !log.Paid {
		if _, err := t.scan(selectStruckByHeirs, []any{log.Creditor[:]}, &struck, &ownStrikes); err != nil {
			return err
		}
	}
	before := Debt{Place: log.Place, Creditor: log.Creditor, ByHeir: true}
	before.Pos--
	var debts []Debt
	switch share := log.Debt; {
	case log.Paid:
		// No count covers a repair's logs, so a node may have left one out.
		if before.Change = -(unpaid + log.Change); !log.InPart && before.Change < 0 {
			debts = append(debts, before)
		}
		debts = append(debts, share)
	case log.Change < 0:
		if share.Change = min(0, int64(log.AfterRepair)-unpaid); share.Change > log.Change && struck > 0 {
			debts = append(debts, before)
		}
		if share.Change < 0 || share.Clears {
			debts = append(debts, share)
		}
	case ownStrikes == 0: // Otherwise it may be for those, and the look-up's Bequest will not hold.
		if share.Change = min(log.Change, struck); share.Change > 0 {
			debts = append(debts, share)
		}
	}
	if err := insertAll(t, insertDebt, debts, (*Debt).values); err != nil {
		return err
	}
	return t.settle(debts)
}

// Bequest is what the successors must owe a creditor at the indexed block, for a payout to be as the index has it.
type Bequest struct {
	Creditor common.Address
	// Unpaid is the least that they must owe, for a payout that is owed.
	Unpaid protocol.Amount
	// Struck marks a payout that they struck. Whatever they owe now, or have PaidSince beyond this Vault's debt, may stand in for it.
	Struck, PaidSince bool
	// Astray means that this bridge was handed over with a forgery unrepaired, so they may have struck that instead.
	Astray bool
}

// Holds reports whether the successors' debt to the creditor bears the index out.
func (b Bequest) Holds(owed *big.Int) bool {
	if b.Struck {
		return !b.PaidSince && !b.Astray && owed.Sign() == 0
	}
	return amountOf(owed) >= b.Unpaid
}

var (
	selectIsByHeir = prepare("SELECT pos FROM debts WHERE pos = $1 AND by_heir")
	selectSince    = prepare("SELECT CAST(COALESCE(SUM(change), 0) AS BIGINT) FROM debts WHERE creditor = $1 AND pos > $2")
)

// bequest returns what to check of a parked payout that was not paid, or nil if no successor's repair can have changed it.
func (s *Snapshot) bequest(payout Consumed) (*Bequest, error) {
	if !s.Tips[protocol.Ashgrove].State.HeirRepaired {
		return nil, nil
	}
	var unpaid, since int64
	creditor := payout.Recipient[:]
	if payout.Settled == 0 {
		_, err := s.scan(selectUnpaid, []any{creditor, endOf(protocol.Ashgrove)}, &unpaid)
		return &Bequest{Creditor: payout.Recipient, Unpaid: protocol.Amount(max(0, unpaid))}, err
	}
	if byHeir, err := s.scan(selectIsByHeir, []any{payout.Settled}, new(Pos)); !byHeir { // No other Vault can restore what this one struck.
		return nil, err
	}
	_, err := s.scan(selectUnpaid, []any{creditor, payout.Settled}, &unpaid)
	if err == nil {
		_, err = s.scan(selectSince, []any{creditor, payout.Settled}, &since)
	}
	bequest := &Bequest{Creditor: payout.Recipient, Struck: true, PaidSince: unpaid+since < 0}
	for _, source := range protocol.Sides {
		for lane := 0; err == nil && !bequest.Astray && lane < protocol.Lanes; lane++ {
			bequest.Astray, err = s.hasDiverged(source, lane)
		}
	}
	return bequest, err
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
