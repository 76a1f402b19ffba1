package index

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"math"
	"math/big"
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// A fill names only its lot, and Brindle takes one for any lot, true or not. So fills are stored by themselves, and joined to
// deposits on request. The two ledgers can then be indexed, and reorged, in any order.

// Fill is a filler's payment of a lot. It takes a key for each payment that it made, and has the last.
type Fill struct {
	Place
	bridge.Filled
}

func countBits(mask *big.Int) (count int) {
	for _, word := range mask.Bits() {
		count += bits.OnesCount(uint(word))
	}
	return count
}

// setBits lists the bits of a mask, lowest first.
func setBits(mask *big.Int) (set []int) {
	for bit := range mask.BitLen() {
		if mask.Bit(bit) == 1 {
			set = append(set, bit)
		}
	}
	return set
}

const fillColumns = "pos, tx, time, lot, filler, paid"

var (
	insertFill       = prepareInsertion("@fills", fillColumns, "")
	selectFillsOfLot = prepare("SELECT " + fillColumns + " FROM @fills WHERE lot = $1 ORDER BY pos")
	selectFillsOfTx  = prepare("SELECT " + fillColumns + " FROM @fills WHERE tx = $1 AND pos > $2 ORDER BY pos LIMIT $3")
	selectFillsAfter = prepare("SELECT " + fillColumns + " FROM @fills WHERE pos > $1 AND pos < $2 ORDER BY pos LIMIT $3")
	deleteFill       = prepare("DELETE FROM @fills WHERE pos = $1")
)

func (f *Fill) values() []any {
	return []any{int64(f.Pos), f.Tx[:], int64(f.Time), f.Lot[:], f.Filler[:], f.Paid.Bytes()}
}

func (t *session) fills(query statement, args ...any) ([]Fill, error) {
	if t.isVersion1 || t.store.route.Brindle.Fills == (common.Address{}) {
		return nil, nil
	}
	return selectAll(t, query, func(rows *sql.Rows) (f Fill, err error) {
		var paid sql.RawBytes
		err = rows.Scan(&f.Pos, &f.Tx, &f.Time, &f.Lot, &f.Filler, &paid)
		f.Paid = new(big.Int).SetBytes(paid)
		return f, err
	}, args...)
}

// fillOf returns the last fill that paid a fast deposit before a key, or nil.
func (s *Snapshot) fillOf(deposit *Sent, before Pos) (_ *Fill, err error) {
	lot, _ := deposit.Lot()
	fills, isKnown := s.fillsOfLot[lot.ID]
	if !isKnown {
		if fills, err = s.fills(selectFillsOfLot, lot.ID[:]); err != nil {
			return nil, err
		}
		s.fillsOfLot[lot.ID] = fills
	}
	for i := len(fills) - 1; i >= 0; i-- {
		if fills[i].Pos < before && fills[i].Paid.Bit(int(deposit.Number-lot.First)) == 1 {
			return &fills[i], nil
		}
	}
	return nil, nil
}

// depositsOf returns a lot's deposits by their places. Those that a reorg removed count only if the lot has not been made again.
func (t *session) depositsOf(id common.Hash) (deposits map[int]*entry, _ error) {
	isOfLot := func(e *entry) bool {
		lot, _ := e.Lot()
		return lot.ID == id
	}
	var all []*entry
	err := t.search(keyOf(byLot, id, common.Address{}), maxTime, math.MaxInt64, func(p posting) (bool, error) {
		some, err := t.entries(selectListed, isOfLot, int64(p.pos), int64(p.time))
		all = append(all, some...)
		return true, err
	})
	slices.SortFunc(all, func(a, b *entry) int { return cmp.Or(cmp.Compare(b.table, a.table), cmp.Compare(a.Pos, b.Pos)) })
	deposits = make(map[int]*entry, len(all))
	for _, e := range all {
		lot, _ := e.Lot()
		deposits[int(e.Number-lot.First)] = e
	}
	return deposits, err
}

// filled is one payment of a fill, under its own key. Its deposit is nil if the index has none.
type filled struct {
	Place
	deposit *entry
}

// paymentsOf returns the payments of some fills that follow a key.
func (s *Snapshot) paymentsOf(fills []Fill, after Pos, limit int) (payments []filled, _ error) {
	for _, fill := range fills {
		if len(payments) >= limit {
			break
		}
		deposits, err := s.depositsOf(fill.Lot)
		if err != nil {
			return nil, err
		}
		at := Place{fill.Pos - Pos(countBits(fill.Paid)), fill.Tx, fill.Time}
		for _, place := range setBits(fill.Paid) {
			if at.Pos++; at.Pos > after {
				payments = append(payments, filled{at, deposits[place]})
			}
		}
	}
	return payments[:min(len(payments), limit)], nil
}

// filledBy describes the deposit of a payment. It returns nil if there is none, or if the payment came after its delivery.
func (s *Snapshot) filledBy(payment filled) (*Transfer, error) {
	if payment.deposit == nil {
		return nil, nil
	}
	t, err := s.describe(s.found([]*entry{payment.deposit})[0])
	if err != nil || t.Fill == nil || t.Fill.Tx.Hash != payment.Tx {
		return nil, err
	}
	return t, nil
}

// pruneFills deletes the fills from before a horizon whose deposits are gone, or never came.
func (s *Store) pruneFills(ctx context.Context, horizon *Horizon) error {
	for after, end := PosOf(protocol.Brindle, 0), PosOf(protocol.Brindle, horizon.Blocks[protocol.Brindle]); after < end; {
		err := s.whileHorizonIs(horizon, func() error {
			return s.write(ctx, func(t *session) error {
				fills, err := t.fills(selectFillsAfter, after, end, runsPerPrune)
				after = end
				for _, fill := range fills {
					deposits, unread := t.depositsOf(fill.Lot)
					if after, err = fill.Pos, errors.Join(err, unread); len(deposits) == 0 {
						err = errors.Join(err, t.exec(deleteFill, fill.Pos))
					}
				}
				return err
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}
