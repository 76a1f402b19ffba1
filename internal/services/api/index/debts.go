package index

import (
	"cmp"
	"database/sql"
	"math/big"
	"slices"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// A parked payout is a range of its creditor's line, and each payment, strike and restoration names a range. A settlement is
// the overlap of the two. A creditor can have millions of payouts, so the database works those out by itself.

const (
	// The ranges of a line do not overlap, so the search starts at the last that begins by $2.
	overlapping = ` FROM @lines WHERE creditor = $1 AND low < $3 AND high > $2 AND low >= COALESCE((
		SELECT l.low FROM @lines l WHERE l.creditor = $1 AND l.low <= $2 ORDER BY l.low DESC LIMIT 1), 0)`
	overlapLow, overlapHigh = "CASE WHEN low > $2 THEN low ELSE $2 END", "CASE WHEN high < $3 THEN high ELSE $3 END"
	// settlementOf has the columns that Debt.values fills.
	settlementOf = "CAST($4 AS BIGINT), CAST($5 AS BIGINT), CAST($6 AS BYTEA), CAST($7 AS BIGINT), CAST($8 AS SMALLINT)"
)

var (
	insertParked      = prepareInsertion("@lines", "creditor, low, high, payout, lane, since", "")
	insertSettlements = prepare("INSERT INTO @settlements SELECT " + settlementOf + ", payout, FALSE, lane, " + overlapHigh + " - " + overlapLow + overlapping)
	insertRestored    = prepare("INSERT INTO @lines SELECT creditor, " + overlapLow + " + $4, " + overlapHigh + " + $4, payout, lane, CAST($5 AS BIGINT)" + overlapping)

	selectSettlements = prepare("SELECT pos, tx, time, kind, amount FROM @settlements WHERE payout = $1 AND pos < $2 ORDER BY pos")
	selectRatios      = prepare("SELECT pos, assets, claims FROM @ratios WHERE pos >= $1 ORDER BY pos")
)

func (d *Debt) values() []any {
	return []any{
		d.Creditor[:], int64(d.Position), int64(d.Position + d.Amount),
		PosOf(protocol.Ashgrove, d.Pos.Block()), d.Pos, d.Tx[:], int64(d.Time), int64(d.Kind),
	}
}

// settle records what a payment, a strike or a restoration does to each payout.
func (t *session) settle(debt Debt) error {
	values := debt.values()
	if err := cmp.Or(t.exec(insertSettlements, values...), t.noteDebt(debt)); err != nil {
		return err
	}
	if debt.Kind == bridge.DebtRestored {
		return t.exec(insertRestored, append(values[:3], int64(debt.NewPosition-debt.Position), debt.Pos)...)
	}
	return t.settleInherited(debt)
}

// settlement is what one Debt did to one payout.
type settlement struct {
	Place
	kind   bridge.DebtKind
	amount protocol.Amount
	by     *Snapshot // of the bridge whose rule makes it final
}

func (s *Snapshot) settlementsOf(payout, before Pos) ([]settlement, error) {
	return selectAll(s.session, selectSettlements, func(rows *sql.Rows) (one settlement, err error) {
		one.by = s
		err = rows.Scan(&one.Pos, &one.Tx, &one.Time, &one.kind, &one.amount)
		return one, err
	}, payout, before)
}

// addFate gathers the facts about a parked payout.
func (s *Snapshot) addFate(f *transfer.Facts, t *Transfer, payout Consumed) (err error) {
	var settlements []settlement
	if before := cmp.Or(s.debtsBefore, endOf(protocol.Ashgrove)); s.isVersion1 {
		settlements, t.isUnknown, err = s.version1Settlements(payout, before)
	} else {
		settlements, err = s.settlementsOf(payout.Pos, before)
	}
	d := f.Delivery
	for i := 0; err == nil && i < len(settlements); i++ {
		one := settlements[i]
		tx := one.by.txAt(one.Place, payout.Lane)
		d.IsFateRecent = !tx.Confirmations.Reached()
		switch one.kind {
		case bridge.DebtPaid:
			if d.Fate.Paid += one.amount; d.Fate.Paid == payout.Amount {
				d.DebtPayment, t.DeliveredAt = &tx, Clock(one.Time)
			}
			d.PaidOut, err = s.paidOut(d.PaidOut, d.Fate.Paid-one.amount, one.amount, one.Pos)
		case bridge.DebtStruck:
			d.Fate.Struck, f.Repair = d.Fate.Struck+one.amount, one.by.txAt(one.Place, protocol.Lanes-1)
		default:
			d.Fate.Struck -= one.amount
		}
	}
	if !s.isVersion1 { // Any part of an old creditor's sum may have been paid.
		d.Fate.Owed = payout.Amount - d.Fate.Paid - d.Fate.Struck
	}
	return err
}

// paidOut adds a payment to what has been sent for a payout. That is nil as long as all was sent at its face value, paid.
func (s *Snapshot) paidOut(sent *protocol.Amount, paid, payment protocol.Amount, at Pos) (*protocol.Amount, error) {
	shares, err := cmp.Or(s.heir, s).allRatios()
	if len(shares) == 0 || shares[0].Pos >= at {
		return nil, err
	}
	if sent != nil {
		paid = *sent
	}
	return new(paid + payment - shares.loss(payment, at)), nil
}

// ratios are all that the Escrow has paid at, in order.
type ratios []Ratio

func (s *Snapshot) allRatios() (_ ratios, err error) {
	if s.ratios == nil && s.Tips[protocol.Ashgrove].Totals.Claims != 0 {
		s.ratios, err = selectAll(s.session, selectRatios, func(rows *sql.Rows) (r Ratio, err error) {
			err = rows.Scan(&r.Pos, &r.Assets, &r.Claims)
			return r, err
		}, 0)
	}
	return s.ratios, err
}

// loss returns what was kept back from a payment at a key.
func (all ratios) loss(claim protocol.Amount, at Pos) protocol.Amount {
	for _, r := range slices.Backward(all) {
		if r.Pos < at && at.Side() == protocol.Ashgrove {
			return claim - shareOf(claim, r.Assets, r.Claims)
		}
	}
	return 0
}

func shareOf(claim, assets, claims protocol.Amount) protocol.Amount {
	number := func(amount protocol.Amount) *big.Int { return new(big.Int).SetUint64(uint64(amount)) }
	return amountOf(bridge.Ratio{Assets: number(assets), Claims: number(claims)}.Of(number(claim)))
}

// settledPayouts runs a query for the keys of payouts, each with whether it is version 1's.
func (s *Snapshot) settledPayouts(query statement, args ...any) ([]taken, error) {
	payouts, err := selectAll(s.session, query, func(rows *sql.Rows) (taken, error) {
		payout, isInherited := taken{by: s}, false
		err := rows.Scan(&payout.Pos, &isInherited)
		if isInherited {
			payout.by = s.Version1
		}
		return payout, err
	}, args...)
	for i := 0; err == nil && i < len(payouts); i++ {
		var at []*entry
		payout := &payouts[i]
		if at, err = payout.by.entriesAfter(consumedTable, payout.Pos-1, endOf(protocol.Ashgrove), 1, everyEntry); len(at) == 0 || at[0].Pos != payout.Pos {
			return nil, cmp.Or(err, errDamaged)
		}
		payout.Consumed = at[0].consumed()
	}
	return payouts, err
}
