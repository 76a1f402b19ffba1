package index

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math"
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/gather"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// An onward burn waits at the Forwarder as a payout waits in a creditor's line, so its way out is stored as a settlement of one of
// these kinds. Each route's index has only its own leg, and the two are joined on request.
const (
	// wasForwarded has, in place of an amount, the twin of its crossing.
	wasForwarded bridge.DebtKind = 16 + iota
	wasReturned
)

// Parcel is a protocol.Parcel, under the key of its first transfer's delivery.
type Parcel struct {
	Pos Pos
	protocol.Parcel
}

// Passage is a Forwarded or a Returned. It takes a key for each of its transfers, and has the last.
type Passage struct {
	Place
	Kind      bridge.DebtKind
	Parcel    common.Hash
	Transfers *big.Int
}

// crossing names an onward transfer in the transaction that forwarded it, by what both routes' indexes know of it.
type crossing struct {
	protocol.OnwardTransfer
	forwarder common.Address
	chainID   uint64
	// twin counts the equal ones before it. They share a lane of the second route, so they keep their order there.
	twin int
}

// twins numbers the crossings of one transaction.
type twins map[crossing]int

func (seen twins) number(c crossing) crossing {
	seen[c]++
	c.twin = seen[c] - 1
	return c
}

var (
	insertParcel  = prepareInsertion("@parcels", "pos, id, lane, size, chain, transfers", "")
	selectParcel  = prepare("SELECT pos, lane, chain, transfers FROM @parcels WHERE id = $1")
	insertPassage = prepareInsertion("@settlements", "block, pos, tx, time, kind, payout, inherited, lane, amount", "")
	selectForward = prepare(fmt.Sprintf("SELECT payout, amount FROM @settlements WHERE tx = $1 AND kind = %d ORDER BY payout", wasForwarded))
	// deleteOldParcels deletes those before a key of which no delivery is left.
	deleteOldParcels = prepare(fmt.Sprintf(`DELETE FROM @parcels WHERE pos < $1 AND NOT EXISTS (SELECT 1 FROM @consumed c
		WHERE c.pos >= @parcels.pos AND c.pos < @parcels.pos + @parcels.size + %d AND c.pos - c.size + 1 < @parcels.pos + @parcels.size)`, maxRun))
)

func (p *Parcel) values() []any {
	return []any{int64(p.Pos), p.ID().Bytes(), int64(p.Lane), int64(len(p.Transfers)), int64(p.ChainID), protocol.PackOnward(p.Transfers)}
}

// addPassages stores those of whole transactions.
func (t *session) addPassages(passages []Passage) error {
	var rows [][]any
	var credits []Credit
	var seen twins
	for i, passage := range passages {
		var parcel Parcel
		var packed []byte
		isFound, err := t.scan(selectParcel, []any{passage.Parcel[:]}, &parcel.Pos, &parcel.Lane, &parcel.ChainID, &packed)
		if parcel.Transfers = protocol.UnpackOnward(packed); err == nil && isFound && passage.Transfers.BitLen() > len(parcel.Transfers) {
			err = fmt.Errorf("%w: block %d names a transfer that its parcel does not have", ErrBadLogs, passage.Pos.Block())
		}
		if err != nil {
			return err
		} else if i == 0 || passages[i-1].Tx != passage.Tx {
			seen = twins{}
		}
		if !isFound { // Its delivery was forged, and has been pruned.
			continue
		}
		at := passage.Pos - Pos(countBits(passage.Transfers))
		for _, bit := range setBits(passage.Transfers) {
			held, amount := parcel.Transfers[bit], int64(parcel.Transfers[bit].Amount)
			if at++; passage.Kind == wasForwarded {
				amount = int64(seen.number(crossing{OnwardTransfer: held, chainID: parcel.ChainID}).twin)
			} else {
				credits = append(credits, Credit{Place{at, passage.Tx, passage.Time}, held.RefundTo, returnedCredit, transfer.Total{Count: 1, Amount: held.Amount}})
			}
			rows = append(rows, []any{
				int64(PosOf(protocol.Ashgrove, at.Block())), int64(at), passage.Tx[:], int64(passage.Time), int64(passage.Kind),
				int64(parcel.Pos) + int64(bit), false, int64(parcel.Lane), amount,
			})
		}
	}
	return errors.Join(insertAll(t, insertPassage, rows, func(row *[]any) []any { return *row }), insertAll(t, insertCredit, credits, (*Credit).values))
}

// passageOf returns how an onward burn left the Forwarder, or nil.
func (s *Snapshot) passageOf(delivery Pos) (*settlement, error) {
	all, err := s.settlementsOf(delivery, cmp.Or(s.debtsBefore, endOf(protocol.Ashgrove)))
	if len(all) == 0 {
		return nil, err
	}
	return &all[0], nil
}

func (s *Snapshot) crossingOf(burn protocol.Entry, held protocol.Amount, twin int) crossing {
	return crossing{protocol.OnwardTransfer{RefundTo: burn.RefundTo(), Recipient: burn.Recipient, Amount: held}, s.store.route.Ashgrove.Forwarder, burn.LastChain(), twin}
}

func (r *records) Passage(_ context.Context, held protocol.Amount, into *transfer.Onward) error {
	passage, err := r.passageOf(r.delivery.Pos)
	if passage == nil {
		return err
	}
	tx := r.txAt(passage.Place, r.entry.Lane)
	if passage.kind == wasReturned {
		into.Returned = &tx
		return nil
	}
	into.Forwarded = &tx
	route, _ := r.store.network.RouteTo(r.entry.LastChain())
	// The second route's trouble must fail no answer of this one, which then says that it cannot tell.
	if second := r.neighbour(route); second != nil {
		leg, err := second.onwardDeposit(passage.Place, r.crossingOf(r.entry.Entry, held, int(passage.amount)))
		if r.isLegPruned = errors.Is(err, ErrPruned); leg != nil {
			r.isLegLate = leg.IsLate
			into.Deposit, leg.AsOf, leg.FirstLeg = &leg.Transfer, second.Tips.AsOf(), r.id().On(r.store.route)
		}
	}
	return nil
}

// onwardDeposit describes the second leg of a crossing, or returns nil.
func (s *Snapshot) onwardDeposit(forward Place, c crossing) (*Transfer, error) {
	arrivals, err := s.arrivalsIn(forward.Tx)
	deposit := arrivals.byCrossing[c]
	switch {
	case err != nil:
		return nil, err
	case deposit == nil && !s.Horizon.Covers(protocol.Ashgrove, forward.Pos.Block()):
		return nil, ErrPruned
	case deposit == nil || deposit.Pos.Block() != forward.Pos.Block(): // This index is behind the other, or on another branch.
		return nil, nil
	}
	t, err := s.describe(found{Sent: deposit})
	if err != nil || (!t.Final() && (s.Behind[protocol.Ashgrove] || s.Behind[protocol.Brindle])) {
		return nil, err
	}
	return t, nil
}

// arrivals are the onward deposits of one transaction.
type arrivals struct {
	byCrossing map[crossing]*Sent
	byPos      map[Pos]crossing
}

func (s *Snapshot) arrivalsIn(tx common.Hash) (arrivals, error) {
	if known, isKnown := s.arrivals[tx]; isKnown {
		return known, nil
	}
	entries, err := s.loggedBy(selectLogged, tx, 0, math.MaxInt)
	all, seen := arrivals{map[crossing]*Sent{}, map[Pos]crossing{}}, twins{}
	for _, e := range entries {
		if e.table == sentTable && e.Kind == protocol.OnwardDeposit {
			c := seen.number(crossing{protocol.OnwardTransfer{RefundTo: e.RefundTo(), Recipient: e.Recipient, Amount: e.Amount}, e.Owner, s.store.route.Brindle.ChainID, 0})
			all.byCrossing[c], all.byPos[e.Pos] = &e.Sent, c
		}
	}
	if err == nil {
		s.arrivals[tx] = all
	}
	return all, err
}

// firstLegOf returns the onward burn that an onward deposit carries on, or zero if no index at hand shows one.
func (s *Snapshot) firstLegOf(deposit *Sent) (transfer.ID, error) {
	for _, route := range s.store.network {
		if route.Ashgrove.Forwarder != deposit.Owner {
			continue
		}
		if first := s.neighbour(route); first != nil {
			arrivals, err := s.arrivalsIn(deposit.Tx)
			departures, _ := first.departuresIn(deposit.Tx) // Its trouble must fail no answer of this route.
			return departures[arrivals.byPos[deposit.Pos]], err
		}
	}
	return transfer.ID{}, nil
}

// departuresIn returns the onward burns that a transaction forwarded.
func (s *Snapshot) departuresIn(tx common.Hash) (map[crossing]transfer.ID, error) {
	if known, isKnown := s.departures[tx]; isKnown {
		return known, nil
	}
	var payouts []Pos
	twinOf := map[Pos]int{}
	err := s.each(selectForward, []any{tx[:]}, func(rows *sql.Rows) error {
		var payout, twin integer
		err := rows.Scan(&payout, &twin)
		payouts, twinOf[Pos(payout)] = append(payouts, Pos(payout)), int(twin)
		return err
	})
	all := map[crossing]transfer.ID{}
	for err == nil && len(payouts) > 0 {
		var burns []*entry
		burns, err = s.entries(selectAfter[consumedTable], func(e *entry) bool { return e.Pos >= payouts[0] }, payouts[0]-1, endOf(protocol.Ashgrove), 1)
		for payouts = payouts[1:]; len(burns) > 0 && len(payouts) > 0 && payouts[0] <= burns[len(burns)-1].Pos; {
			payouts = payouts[1:]
		}
		for _, burn := range burns {
			twin, isForwarded := twinOf[burn.Pos]
			if !isForwarded || err != nil {
				continue
			}
			ratio, unread := s.ratioAt(burn.Pos)
			sent, unsent := s.sent(protocol.Brindle, burn.Lane, burn.Number)
			if err = cmp.Or(unread, unsent); sent != nil && sent.Entry == burn.Entry { // A forged one has no ID.
				id := transfer.ID{Direction: protocol.Payouts, Lane: burn.Lane, Number: burn.Number}
				all[s.crossingOf(burn.Entry, gather.ShareOf(ratio, burn.Amount), twin)] = id.On(s.store.route)
			}
		}
	}
	s.departures[tx] = all
	return all, err
}
