package index

import (
	"database/sql"
	"errors"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// The table owing has each creditor's account with the Escrow, so that a statement need not read its payouts. It has a row for
// each payment, strike and restoration, and one for all that a block parked. It is never pruned.

var (
	upsertParkedSum = prepare(`INSERT INTO @owing VALUES ($1, $2, $3, $4, $5, $5)
		ON CONFLICT (creditor, pos) DO UPDATE SET amount = @owing.amount + excluded.amount, own = @owing.own + excluded.own`)
	insertOwing = prepare("INSERT INTO @owing VALUES ($1, $4, $5, $6, $7, COALESCE((SELECT SUM(" + overlapHigh + " - " + overlapLow + ")" + overlapping + "), 0))")
	selectOwing = prepare("SELECT pos, time, kind, amount, own FROM @owing WHERE creditor = $1 AND time < $2")
)

func (t *session) noteParked(payouts []Parked) error {
	sums := map[Item]protocol.Amount{}
	for _, p := range payouts {
		sums[Item{Place: Place{Pos: PosOf(protocol.Ashgrove, p.Pos.Block()), Time: p.Time}, Entry: protocol.Entry{Recipient: p.Recipient}}] += p.Amount
	}
	for at, sum := range sums {
		if err := t.exec(upsertParkedSum, at.Recipient[:], at.Pos, int64(at.Time), int64(bridge.DebtParked), int64(sum)); err != nil {
			return err
		}
	}
	return nil
}

func (t *session) noteDebt(d Debt) error {
	return t.exec(insertOwing, append(d.values()[:3], d.Pos, int64(d.Time), int64(d.Kind), int64(d.Amount))...)
}

func (a *accountant) addDebts() error {
	book := &a.result.Ashgrove
	debt := &book.Debt
	err := a.each(selectOwing, []any{a.account[:], int64(a.to)}, func(rows *sql.Rows) error {
		var d Debt
		var own protocol.Amount // the part that is not inherited from version 1
		if err := errors.Join(rows.Scan(&d.Pos, &d.Time, &d.Kind, &d.Amount, &own), a.spend(1)); err != nil {
			return err
		}
		if !a.isTakeover {
			own = d.Amount
		}
		switch adds := d.Kind == bridge.DebtParked || d.Kind == bridge.DebtRestored; {
		case d.Time < a.from && adds:
			debt.Opening += own
		case d.Time < a.from:
			debt.Opening -= own
		case adds:
			debt.Added += own
		case d.Kind == bridge.DebtStruck:
			debt.Struck += own
		default:
			debt.Added, debt.Paid, book.Loss = debt.Added+d.Amount-own, debt.Paid+d.Amount, book.Loss+a.shares.loss(d.Amount, d.Pos)
		}
		return nil
	})
	debt.Closing = debt.Opening + debt.Added - debt.Paid - debt.Struck
	return err
}
