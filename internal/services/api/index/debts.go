package index

import (
	"cmp"
	"database/sql"
	"math/big"
	"slices"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/gather"
	"trestle.example/trestle/protocol"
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

// settlementsTo returns what has been done to a parked payout.
func (s *Snapshot) settlementsTo(payout Consumed) (all []gather.Settlement, isUnknown bool, err error) {
	var settlements []settlement
	if before := cmp.Or(s.debtsBefore, endOf(protocol.Ashgrove)); s.isVersion1 {
		settlements, isUnknown, err = s.version1Settlements(payout, before)
	} else {
		settlements, err = s.settlementsOf(payout.Pos, before)
	}
	for _, one := range settlements {
		ratio, unread := s.ratioAt(one.Pos)
		all = append(all, gather.Settlement{
			Kind: one.kind, Amount: one.amount, Tx: one.by.txAt(one.Place, payout.Lane), Deep: one.by.txAt(one.Place, protocol.Lanes-1), Ratio: ratio,
		})
		err = cmp.Or(err, unread)
	}
	return all, isUnknown, err
}

func (s *Snapshot) ratioAt(at Pos) (bridge.Ratio, error) {
	shares, err := cmp.Or(s.heir, s).allRatios()
	return shares.at(at), err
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

// at returns the one at which a payment at a key was made.
func (all ratios) at(pos Pos) bridge.Ratio {
	for _, r := range slices.Backward(all) {
		if r.Pos < pos && pos.Side() == protocol.Ashgrove {
			return r.ofEscrow()
		}
	}
	return bridge.Ratio{}
}

// loss returns what was kept back from a payment at a key.
func (all ratios) loss(claim protocol.Amount, at Pos) protocol.Amount {
	return claim - gather.ShareOf(all.at(at), claim)
}

func (r Ratio) ofEscrow() bridge.Ratio {
	if r.Claims == 0 {
		return bridge.Ratio{}
	}
	return bridge.Ratio{Assets: new(big.Int).SetUint64(uint64(r.Assets)), Claims: new(big.Int).SetUint64(uint64(r.Claims))}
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
