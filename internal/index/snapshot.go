package index

import (
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge"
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
	Tips Tips
	// Behind marks the sides whose newest block is too old, and Skew is how many seconds the ledgers' clocks may differ by.
	// The caller sets them, for the sake of Changes.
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
	signatures  Signatures
	fronts      [2][protocol.Lanes]*Sent
	fits        [2][protocol.Lanes]*bool // by source
	voidsAhead  [2][protocol.Lanes][]Sent
	voids       map[voidWord]common.Hash
}

func newSnapshot(t *session, first [2]uint64, signatures Signatures) *Snapshot {
	return &Snapshot{session: t, first: first, signatures: signatures, voids: map[voidWord]common.Hash{}}
}

// Read calls look with a snapshot that is valid until look returns. The error is ErrUnchecked if the index is not verified yet.
func (s *Store) Read(ctx context.Context, signatures Signatures, look func(*Snapshot) error) error {
	committed, wentBack := [2]uint64{s.History(protocol.Ashgrove).serial(), s.History(protocol.Brindle).serial()}, false
	err := s.read(ctx, func(t *session) error {
		snapshot := newSnapshot(t, [2]uint64{s.deployment.Ashgrove.DeployedAt, s.deployment.Brindle.DeployedAt}, signatures)
		_, snapshot.isTakeover = s.deployment.TakenOver()
		for _, side := range protocol.Sides {
			hash, err := t.tipHash(side)
			history := s.History(side)
			if err == nil && hash != history.Tip().hash() { // A commit happened since the transaction began.
				history, err = t.summaries(side, stateKept)
			}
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
		if t.archive != nil {
			snapshot.addVersion1()
		}
		return look(snapshot)
	})
	if wentBack {
		return errors.Join(err, s.recover(ctx))
	}
	return err
}

// IsPast reports whether a side is indexed beyond a time of the other ledger, whatever their clocks say. A delivery of that
// time which still has no entry in its source was forged.
func (s *Snapshot) IsPast(source protocol.Side, unix uint64) bool {
	return s.isVersion1 || (!s.Behind[source] && s.Tips[source].Time > unix+s.Skew)
}

// queryPair is the same query prepared for the tables sent and orphaned.
type queryPair struct{ sent, orphaned statement }

func preparePair(conditions string) queryPair {
	return queryPair{
		prepare("SELECT " + sentColumns + " FROM @sent WHERE " + conditions),
		prepare("SELECT " + sentColumns + " FROM @orphaned WHERE " + conditions),
	}
}

func prepareList(filter string) queryPair {
	return preparePair(filter + " AND (time, pos) < ($1, $2) ORDER BY time DESC, pos DESC LIMIT $3")
}

var (
	selectByID = prepare("SELECT " + sentColumns + " FROM @sent WHERE side = $1 AND lane = $2 AND number = $3")
	selectByTx = preparePair("tx = $1 AND pos > $2 ORDER BY pos LIMIT $3")

	selectDeliveredBy = prepare("SELECT " + consumedColumns + " FROM @consumed WHERE tx = $1 AND pos > $2 ORDER BY pos LIMIT $3")
	selectPaidBy      = prepareBoth(
		fmt.Sprintf("SELECT DISTINCT payout, inherited FROM @settlements WHERE tx = $1 AND payout > $2 AND kind = %d ORDER BY payout, inherited LIMIT $3", bridge.DebtPaid),
		// The "+ 0" keeps the planner from walking all deliveries in the order of their keys.
		`SELECT pos, FALSE FROM consumed
		WHERE settled > 0 AND settled IN (SELECT d.pos FROM debts d WHERE d.tx = $1 AND d.paid) AND pos + 0 > $2 ORDER BY pos + 0 LIMIT $3`)

	listAll            = prepareList("kind <> 3")
	listBySender       = prepareList("sender = $4 AND kind <> 3")
	listByRecipient    = prepareList("recipient = $4 AND kind <> 3")
	listByRef          = prepareList("ref = $4")
	listByRefAndSender = prepareList("ref = $4 AND sender = $5")
)

// found is a row of sent or of orphaned.
type found struct {
	Sent
	orphaned bool
	in       *Snapshot
}

// taken is a row of consumed.
type taken struct {
	Consumed
	by *Snapshot
}

func (s *Snapshot) findTaken(query statement, args ...any) ([]taken, error) {
	return selectAll(s.session, query, func(rows *sql.Rows) (taken, error) {
		consumed, err := scanConsumed(rows)
		return taken{consumed, s}, err
	}, args...)
}

func (s *Snapshot) find(query statement, orphaned bool, args ...any) ([]found, error) {
	rows, err := selectAll(s.session, query, s.scanSent, args...)
	all := make([]found, len(rows))
	for i, row := range rows {
		all[i] = found{row, orphaned, s}
	}
	return all, err
}

func (s *Snapshot) sent(side protocol.Side, lane int, number uint64) (*Sent, error) {
	return selectOne(s.session, selectByID, s.scanSent, side, lane, int64(number))
}

// consumed returns what an inbox last took under a number, or nil.
func (s *Snapshot) consumed(side protocol.Side, lane int, number uint64) (*Consumed, error) {
	return selectOne(s.session, selectConsumed, scanConsumed, side, lane, int64(number))
}

// ByID returns the transfer that has an ID, or nil.
func (s *Snapshot) ByID(id transfer.ID) (*Transfer, error) {
	sent, err := s.sent(id.Direction.Source(), id.Lane, id.Number)
	if sent == nil {
		return nil, err
	}
	return s.describe(found{Sent: *sent})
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
}

func (s *Snapshot) page(rows []found, limit int) (page Page, err error) {
	if len(rows) > limit {
		last, next := rows[limit-1], rows[limit]
		rows, page.Next = rows[:limit], Bookmark{Time: last.Time, Pos: last.Pos, OrphanFollows: next.Time == last.Time && next.Pos == last.Pos}
	}
	page.Transfers = make([]*Transfer, len(rows))
	for i, row := range rows {
		if page.Transfers[i], err = row.in.describe(row); err != nil {
			return Page{}, err
		}
	}
	return page, nil
}

// ByTx returns the transfers that a transaction sent, delivered or paid the debt of, in its order.
func (s *Snapshot) ByTx(tx common.Hash, after Bookmark, limit int) (Page, error) {
	page, err := s.byTx(tx, after, limit)
	if err == nil && len(page.Transfers) == 0 && s.Version1 != nil {
		return s.Version1.ByTx(tx, after, limit)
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

func (s *Snapshot) byTx(tx common.Hash, after Bookmark, limit int) (page Page, err error) {
	// Some facts belong to no transfer, so it can take several reads to fill a page.
	for from, more := after.Pos, true; more; {
		facts, err := s.factsOf(tx, from, limit+1)
		if err != nil {
			return Page{}, err
		}
		for _, fact := range facts {
			t, err := fact.transfer()
			switch {
			case err != nil:
				return Page{}, err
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
	orphans, err := s.find(selectByTx.orphaned, true, tx[:], after.Pos, limit+1)
	if err != nil {
		return Page{}, err
	}
	return s.page(orphans, limit)
}

// txFact is something that a transaction logged. Its transfer is nil for a forged entry, and for a refund that is
// shown within its deposit.
type txFact struct {
	Place
	transfer func() (*Transfer, error)
}

// factsOf returns a transaction's first facts after a key.
func (s *Snapshot) factsOf(tx common.Hash, after Pos, limit int) (facts []txFact, err error) {
	sent, err := s.find(selectByTx.sent, false, tx[:], after, limit)
	for _, row := range sent {
		facts = append(facts, txFact{row.Place, func() (*Transfer, error) {
			if deposit, err := s.refundedBy(row.Sent); err != nil || (deposit != nil && deposit.facts.Delivery.Tx.Hash == tx) {
				return nil, err
			}
			return s.describe(row)
		}})
	}
	delivered, deliveredErr := s.findTaken(selectDeliveredBy, tx[:], after, limit)
	paid, paidErr := s.settledPayouts(selectPaidBy, tx[:], after, limit)
	for _, row := range slices.Concat(delivered, paid) {
		facts = append(facts, txFact{row.Place, func() (*Transfer, error) { return row.by.owner(row.Consumed) }})
	}
	slices.SortFunc(facts, func(a, b txFact) int { return cmp.Compare(a.Pos, b.Pos) })
	facts = slices.CompactFunc(facts, func(a, b txFact) bool { return a.Pos == b.Pos })
	return facts[:min(len(facts), limit)], errors.Join(err, deliveredErr, paidErr)
}

// Filter selects transfers. Its constructors allow only the queries that a database index supports.
type Filter []listing

// listing is a query with its arguments.
type listing struct {
	queryPair
	args []any
}

// All selects every transfer.
func All() Filter { return Filter{{listAll, nil}} }

// From selects what an account sent.
func From(sender common.Address) Filter { return Filter{{listBySender, []any{sender[:]}}} }

// To selects what was sent to an account.
func To(recipient common.Address) Filter { return Filter{{listByRecipient, []any{recipient[:]}}} }

// Involving selects what an account sent or received.
func Involving(account common.Address) Filter { return From(account).Or(To(account)) }

// Labelled selects what anyone sent under a reference.
func Labelled(ref common.Hash) Filter { return Filter{{listByRef, []any{ref[:]}}} }

// LabelledBy selects what one account sent under a reference.
func LabelledBy(ref common.Hash, sender common.Address) Filter {
	return Filter{{listByRefAndSender, []any{ref[:], sender[:]}}}
}

// Or selects what either filter does.
func (f Filter) Or(other Filter) Filter { return slices.Concat(f, other) }

// List returns deposits and burns, newest first, including those that a reorg removed.
func (s *Snapshot) List(filter Filter, after Bookmark, limit int) (Page, error) {
	return s.turn(after, 0, func() (Page, error) { return s.list(filter, after, limit) })
}

func (s *Snapshot) list(filter Filter, after Bookmark, limit int) (Page, error) {
	if after == (Bookmark{}) {
		after.Time = math.MaxInt64
	}
	rows, err := s.listed(filter, after, limit)
	if err == nil && s.Version1 != nil {
		var older []found
		older, err = s.Version1.listed(filter, after, limit)
		rows = append(rows, older...)
	}
	if err != nil {
		return Page{}, err
	}
	// A reorg can give an orphan and its replacement the same time and position. The stable sort keeps the orphan second.
	slices.SortStableFunc(rows, func(a, b found) int { return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(b.Pos, a.Pos)) })
	return s.page(slices.Compact(rows), limit) // An account may send to itself.
}

// listed returns the rows that a page may have, with the orphans last.
func (s *Snapshot) listed(filter Filter, after Bookmark, limit int) ([]found, error) {
	var rows, orphanRows []found
	for _, list := range filter {
		args := append([]any{int64(after.Time), after.Pos, limit + 1}, list.args...)
		live, err := s.find(list.sent, false, args...)
		if after.OrphanFollows {
			args[1] = after.Pos + 1
		}
		orphans, orphansErr := s.find(list.orphaned, true, args...)
		if err := errors.Join(err, orphansErr); err != nil {
			return nil, err
		}
		rows, orphanRows = append(rows, live...), append(orphanRows, orphans...)
	}
	return append(rows, orphanRows...), nil
}
