package index

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/gather"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// ErrUnchecked means that the index has not yet reached a block at which it could check a ledger's logs.
var ErrUnchecked = errors.New("the index is being built")

// Signatures counts the signers who agree on a checkpoint that covers a transfer.
type Signatures func(transfer.ID) uint64

// Tips are the newest indexed blocks of both sides.
type Tips [2]*Summary

// Status returns the state of a direction's outbox and inbox at those blocks.
func (t Tips) Status(direction protocol.Direction) bridge.DirectionStatus {
	source := direction.Source()
	return bridge.DirectionStatus{Source: t[source].State.Status, Destination: t[source.Other()].State.Status}
}

// AsOf names the blocks.
func (t Tips) AsOf() transfer.AsOf {
	block := func(tip *Summary) transfer.Block {
		return transfer.Block{Number: tip.Number, Hash: tip.Hash, Time: tip.Time}
	}
	return transfer.NewAsOf(block(t[protocol.Ashgrove]), block(t[protocol.Brindle]))
}

func (t Tips) check() error {
	if t[protocol.Ashgrove] == nil || t[protocol.Brindle] == nil || t[protocol.Ashgrove].State == nil || t[protocol.Brindle].State == nil {
		return ErrUnchecked
	}
	return nil
}

// Tips returns the newest indexed blocks from memory. The error is ErrUnchecked unless both have their State.
func (s *Store) Tips() (Tips, error) {
	tips := Tips{s.History(protocol.Ashgrove).Tip(), s.History(protocol.Brindle).Tip()}
	return tips, tips.check()
}

// Snapshot is the index at one moment.
type Snapshot struct {
	Tips       Tips
	Horizon    Horizon
	Signatures Signatures
	// Behind marks the sides whose newest block is too old, and Skew is how many seconds a ledger's clock may be ahead.
	// The caller sets them, so that a forgery can be told from lag.
	Behind [2]bool
	Skew   uint64
	// Version1 is the index that version 1 kept of the bridge that was taken over, if the database has it.
	Version1 *Snapshot

	*session
	first       [2]uint64
	heir        *Snapshot // the one whose Version1 this is
	heads       Tips      // the ledgers' newest blocks, where those are not Tips
	isTakeover  bool
	debtsBefore Pos // If it is set, descriptions leave out later settlements.
	histories   [2]History
	ways        [2]*gather.Way
	fits        *laneFits
	ratios      ratios
	voidsAhead  [2][protocol.Lanes][]Sent
	voids       map[voidWord]common.Hash
	windows     map[window]windowState
	runsOfTx    map[common.Hash][]posting
	fillsOfLot  map[common.Hash][]Fill
	arrivals    map[common.Hash]arrivals
	departures  map[common.Hash]map[crossing]transfer.ID
	visits      map[string]*visited // by route; nil if it may make none
}

func newSnapshot(t *session, first [2]uint64, signatures Signatures) *Snapshot {
	return &Snapshot{
		session: t, first: first, Signatures: signatures, fits: new(laneFits),
		voids: map[voidWord]common.Hash{}, windows: map[window]windowState{}, runsOfTx: map[common.Hash][]posting{},
		fillsOfLot: map[common.Hash][]Fill{}, arrivals: map[common.Hash]arrivals{}, departures: map[common.Hash]map[crossing]transfer.ID{},
	}
}

// Read calls look with a snapshot that is valid until look returns. The error is ErrUnchecked if the index is not verified yet.
func (s *Store) Read(ctx context.Context, signatures Signatures, look func(*Snapshot) error) error {
	committed, wentBack := [2]uint64{s.History(protocol.Ashgrove).serial(), s.History(protocol.Brindle).serial()}, false
	err := s.read(ctx, func(t *session) error {
		snapshot := newSnapshot(t, [2]uint64{s.route.Ashgrove.DeployedAt, s.route.Brindle.DeployedAt}, signatures)
		_, snapshot.isTakeover = s.route.TakenOver()
		hashes, err := t.tipHashes()
		if err != nil {
			return err
		}
		for _, side := range protocol.Sides {
			history, err := s.historyAt(t, side, hashes[side])
			if err != nil {
				return err
			}
			if wentBack = history.serial() < committed[side]; wentBack {
				return ErrUnchecked
			}
			snapshot.histories[side], snapshot.Tips[side] = history, history.Tip()
		}
		if err := snapshot.Tips.check(); err != nil {
			return err
		}
		if known := s.fits.Load(); known != nil && known.tips == snapshot.Tips {
			snapshot.fits = known
		} else {
			snapshot.fits.tips = snapshot.Tips
			s.fits.Store(snapshot.fits)
		}
		if snapshot.Horizon = s.Horizon(); t.archive != nil {
			snapshot.addVersion1()
		}
		snapshot.visits = map[string]*visited{}
		defer snapshot.leaveNeighbours()
		return look(snapshot)
	})
	if wentBack || errors.Is(err, errMoved) {
		return errors.Join(ErrUnchecked, s.recover(ctx))
	}
	return err
}

var selectPaidBy = prepareBoth(
	fmt.Sprintf("SELECT DISTINCT payout, inherited FROM @settlements WHERE tx = $1 AND payout > $2 AND kind IN (%d, %d, %d) ORDER BY payout, inherited LIMIT $3",
		bridge.DebtPaid, wasForwarded, wasReturned),
	// The "+ 0" keeps the planner from walking all deliveries in the order of their keys.
	`SELECT pos, FALSE FROM @consumed
		WHERE settled > 0 AND settled IN (SELECT d.pos FROM @debts d WHERE d.tx = $1 AND d.paid) AND pos + 0 > $2 ORDER BY pos + 0 LIMIT $3`)

// found is a row of sent or of orphaned.
type found struct {
	*Sent
	orphaned bool
	in       *Snapshot
}

// taken is a row of consumed.
type taken struct {
	Consumed
	by *Snapshot
}

func (s *Snapshot) found(entries []*entry) []found {
	rows := make([]found, len(entries))
	for i := range entries {
		rows[i] = found{&entries[i].Sent, entries[i].table == orphanedTable, s}
	}
	return rows
}

// ByID returns the transfer that has an ID, or nil. The error is ErrPruned if the index no longer has it.
func (s *Snapshot) ByID(id transfer.ID) (*Transfer, error) {
	t, err := s.byID(id)
	if t != nil && t.isPruned || t == nil && err == nil && s.Horizon != (Horizon{}) && id.Number > 0 && id.Number <= s.Tips[id.Direction.Source()].Totals.Outbox[id.Lane].Count {
		return nil, ErrPruned
	}
	return t, err
}

func (s *Snapshot) byID(id transfer.ID) (*Transfer, error) {
	sent, err := s.sent(id.Direction.Source(), id.Lane, id.Number)
	if sent == nil {
		return nil, err
	}
	return s.describe(found{Sent: sent})
}

// Bookmark is the last transfer of a page. The zero Bookmark is before the first page.
type Bookmark struct {
	Time uint64
	Pos  Pos
	// OrphanFollows means that the next page starts with an orphan that has the same time and position.
	OrphanFollows bool
	// Blocks are each side's newest that later pages can draw on, and Seal identifies the facts up to them. A reorg that
	// changes those could move a transfer from one side of the bookmark to the other.
	Blocks [2]uint64
	Seal   uint64
}

// ErrPagesMoved means that a bookmark is not from the ledgers as this index has them.
var ErrPagesMoved = errors.New("a reorg has moved these transfers since the last page")

const (
	bookmarkFormat = "%x-%x-%x-%x-%x"
	orphanFollows  = "-o"
)

// MarshalText implements encoding.TextMarshaler. The zero Bookmark is empty.
func (b Bookmark) MarshalText() ([]byte, error) {
	if b == (Bookmark{}) {
		return nil, nil
	}
	text := fmt.Appendf(nil, bookmarkFormat, b.Time, int64(b.Pos), b.Blocks[0], b.Blocks[1], b.Seal)
	if b.OrphanFollows {
		text = append(text, orphanFollows...)
	}
	return text, nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bookmark) UnmarshalText(text []byte) error {
	*b = Bookmark{OrphanFollows: bytes.HasSuffix(text, []byte(orphanFollows))}
	_, _ = fmt.Sscanf(string(text), bookmarkFormat, &b.Time, &b.Pos, &b.Blocks[0], &b.Blocks[1], &b.Seal) // The round trip below catches errors.
	if again, _ := b.MarshalText(); string(again) != string(text) || b.Time > math.MaxInt64 || b.Pos < 0 || slices.Max(b.Blocks[:]) > maxBlock {
		return errors.New("it is not the next of any page")
	}
	return nil
}

func (s *Snapshot) seal(blocks [2]uint64, salt Pos) (uint64, error) {
	ashgrove, err := s.anchor(protocol.Ashgrove, blocks[protocol.Ashgrove]+1)
	brindle, brindleErr := s.anchor(protocol.Brindle, blocks[protocol.Brindle]+1)
	return ashgrove ^ brindle<<1 ^ uint64(salt), errors.Join(err, brindleErr)
}

// turn reads a page if its bookmark still holds, and seals the next. The salt is anything else that must not change.
func (s *Snapshot) turn(after Bookmark, salt Pos, read func() (Page, error)) (Page, error) {
	if after != (Bookmark{}) {
		if seal, err := s.seal(after.Blocks, salt); err != nil || seal != after.Seal {
			if after.Time < s.Horizon.Time {
				return Page{}, cmp.Or(err, ErrPruned)
			}
			return Page{}, cmp.Or(err, ErrPagesMoved)
		}
	}
	page, err := read()
	if next := &page.Next; err == nil && *next != (Bookmark{}) {
		for side, history := range s.histories {
			if summary := history.Before(next.Time); summary != nil {
				next.Blocks[side] = summary.Number
			}
		}
		side := next.Pos.Side()
		next.Blocks[side] = min(next.Pos.Block(), s.Tips[side].Number)
		next.Seal, err = s.seal(next.Blocks, salt)
	}
	return page, err
}

// Page is one page of transfers. Next is set if there are more.
type Page struct {
	Transfers []*Transfer
	Next      Bookmark
	// MayLack means that the page reaches back before the Horizon, so transfers that have ended may be missing from it.
	MayLack bool
	// LacksVersion1 means that a transaction for which nothing was found may be one of the old bridge's.
	LacksVersion1 bool
}

func bookmarkBetween(last, next found) Bookmark {
	return Bookmark{Time: last.Time, Pos: last.Pos, OrphanFollows: next.mark() == last.mark()}
}

func (s *Snapshot) page(rows []found, limit int) (page Page, err error) {
	if len(rows) > limit {
		rows, page.Next = rows[:limit], bookmarkBetween(rows[limit-1], rows[limit])
	}
	page.Transfers = make([]*Transfer, len(rows))
	for i, row := range rows {
		if page.Transfers[i], err = row.in.describe(row); err != nil {
			return Page{}, err
		}
	}
	return page, nil
}

// ByTx returns the transfers that a transaction sent, filled, delivered, forwarded or paid, in its order.
func (s *Snapshot) ByTx(tx common.Hash, after Bookmark, limit int) (Page, error) {
	page, err := s.byTx(tx, after, limit)
	if page.LacksVersion1 = s.lacksVersion1(); err == nil && len(page.Transfers) == 0 && s.Version1 != nil {
		old, err := s.Version1.ByTx(tx, after, limit)
		old.MayLack, old.LacksVersion1 = page.MayLack && len(old.Transfers) == 0, page.LacksVersion1
		return old, err
	}
	if err != nil || (after == Bookmark{} && page.Next == Bookmark{}) {
		return page, err
	}
	var start Pos // It changes when an orphan returns.
	first, err := s.factsOf(tx, 0, 1)
	if len(first) > 0 {
		start = first[0].Pos
	}
	return s.turn(after, start, func() (Page, error) { return page, err })
}

// HasTx reports whether ByTx finds anything.
func (s *Snapshot) HasTx(tx common.Hash) (bool, error) {
	facts, err := s.factsOf(tx, 0, 1)
	if len(facts) > 0 || err != nil {
		return len(facts) > 0, err
	}
	orphans, err := s.loggedBy(selectOrphans, tx, 0, 1)
	if len(orphans) > 0 || err != nil || s.Version1 == nil {
		return len(orphans) > 0, err
	}
	return s.Version1.HasTx(tx)
}

func (s *Snapshot) byTx(tx common.Hash, after Bookmark, limit int) (page Page, err error) {
	// Some facts belong to no transfer, so it can take several reads to fill a page.
	for from, more := after.Pos, true; more; {
		facts, err := s.factsOf(tx, from, limit+1)
		if err != nil {
			return Page{}, err
		}
		for _, fact := range facts {
			page.MayLack = page.MayLack || !s.Horizon.Covers(fact.Pos.Side(), fact.Pos.Block())
			t, err := fact.transfer()
			switch {
			case err != nil:
				return Page{}, err
			case t != nil && t.isPruned:
				page.MayLack = true
			case t != nil && len(page.Transfers) == limit:
				page.Next = after
				return page, nil
			case t != nil:
				page.Transfers, after = append(page.Transfers, t), Bookmark{Time: fact.Time, Pos: fact.Pos}
			}
			from = fact.Pos
		}
		more = len(facts) > limit
	}
	if len(page.Transfers) > 0 {
		return page, nil
	}
	orphans, err := s.loggedBy(selectOrphans, tx, after.Pos, limit+1)
	if err != nil {
		return Page{}, err
	}
	page, err = s.page(s.found(orphans), limit)
	page.MayLack = len(orphans) == 0 && s.Horizon != Horizon{}
	return page, err
}

// txFact is something that a transaction logged. Its transfer is nil for a forged entry, and for a refund that is
// shown within its deposit.
type txFact struct {
	Place
	transfer func() (*Transfer, error)
}

// factsOf returns a transaction's first facts after a key.
func (s *Snapshot) factsOf(tx common.Hash, after Pos, limit int) (facts []txFact, err error) {
	logged, err := s.loggedBy(selectLogged, tx, after, limit)
	for _, e := range logged {
		facts = append(facts, txFact{e.Place, func() (*Transfer, error) {
			if e.table == consumedTable {
				return s.owner(e.consumed())
			}
			if deposit, err := s.refundedBy(e.Sent); err != nil || (deposit != nil && deposit.Destination.Hash == tx) {
				return nil, err
			}
			return s.describe(found{Sent: &e.Sent})
		}})
	}
	paid, paidErr := s.settledPayouts(selectPaidBy, tx[:], after, limit)
	for _, row := range paid {
		facts = append(facts, txFact{row.Place, func() (*Transfer, error) { return row.by.owner(row.Consumed) }})
	}
	fills, fillsErr := s.fills(selectFillsOfTx, tx[:], after, limit)
	payments, paymentsErr := s.paymentsOf(fills, after, limit)
	for _, payment := range payments {
		facts = append(facts, txFact{payment.Place, func() (*Transfer, error) { return s.filledBy(payment) }})
	}
	slices.SortFunc(facts, func(a, b txFact) int { return cmp.Compare(a.Pos, b.Pos) })
	facts = slices.CompactFunc(facts, func(a, b txFact) bool { return a.Pos == b.Pos })
	return facts[:min(len(facts), limit)], errors.Join(err, paidErr, fillsErr, paymentsErr)
}
