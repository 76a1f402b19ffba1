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

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

// ErrUnchecked means that the index has not yet reached a block at which it could check a ledger's logs.
var ErrUnchecked = errors.New("the index is being built")

// Signatures counts the signers who agree on a checkpoint that covers a transfer.
type Signatures func(client.ID) uint64

// Tips are the newest marks of both sides.
type Tips [2]*Mark

// Flow is a direction at those marks.
func (t Tips) Flow(direction protocol.Direction) chain.Flow {
	source := SourceOf(direction)
	return chain.Flow{Source: t[source].State.Status, Destination: t[source.Other()].State.Status}
}

func (t Tips) check() error {
	if t[Ashgrove] == nil || t[Brindle] == nil || t[Ashgrove].State == nil || t[Brindle].State == nil {
		return ErrUnchecked
	}
	return nil
}

// Tips returns the newest marks without asking the database. Both have their State, or the error is ErrUnchecked.
func (s *Store) Tips() (Tips, error) {
	tips := Tips{s.Trail(Ashgrove).Tip(), s.Trail(Brindle).Tip()}
	return tips, tips.check()
}

// Snapshot is the index at one moment.
type Snapshot struct {
	Tips Tips

	*session
	trails     [2]Trail
	signatures Signatures
	fronts     [2][protocol.Lanes]*Sent
	reaches    [2][protocol.Lanes]*uint64
}

// Read calls look with a snapshot, which lasts until it returns. The error is ErrUnchecked if there is none to trust.
func (s *Store) Read(ctx context.Context, signatures Signatures, look func(*Snapshot) error) error {
	return s.read(ctx, func(t *session) error {
		snapshot := &Snapshot{session: t, signatures: signatures}
		for _, side := range Sides {
			hash, err := t.tipHash(side)
			trail := s.Trail(side)
			if err == nil && hash != trail.Tip().hash() { // A commit came in between.
				trail, err = t.marks(side, stateKept)
			}
			if err != nil {
				return err
			}
			snapshot.trails[side], snapshot.Tips[side] = trail, trail.Tip()
		}
		if err := snapshot.Tips.check(); err != nil {
			return err
		}
		return look(snapshot)
	})
}

// both is one query, of sent and of orphaned.
type both struct{ sent, orphaned statement }

func prepareBoth(conditions string) both {
	return both{
		prepare("SELECT " + sentColumns + " FROM sent WHERE " + conditions),
		prepare("SELECT " + sentColumns + " FROM orphaned WHERE " + conditions),
	}
}

func prepareList(filter string) both {
	return prepareBoth(filter + " AND (time, pos) < ($1, $2) ORDER BY time DESC, pos DESC LIMIT $3")
}

var (
	selectByID = prepare("SELECT " + sentColumns + " FROM sent WHERE side = $1 AND lane = $2 AND number = $3")
	selectByTx = prepareBoth("tx = $1 AND pos > $2 ORDER BY pos LIMIT $3")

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
}

func (s *Snapshot) find(query statement, orphaned bool, args ...any) ([]found, error) {
	rows, err := selectAll(s.session, query, scanSent, args...)
	all := make([]found, len(rows))
	for i, row := range rows {
		all[i] = found{row, orphaned}
	}
	return all, err
}

func (s *Snapshot) sent(side Side, lane int, number uint64) (*Sent, error) {
	rows, err := selectAll(s.session, selectByID, scanSent, side, lane, int64(number))
	if len(rows) == 0 {
		return nil, err
	}
	return &rows[0], err
}

// ByID returns the transfer that has an ID, or nil.
func (s *Snapshot) ByID(id client.ID) (*Transfer, error) {
	sent, err := s.sent(SourceOf(id.Direction), id.Lane, id.Number)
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
}

const orphanFollows = "-o"

// MarshalText implements encoding.TextMarshaler. The zero Bookmark is empty.
func (b Bookmark) MarshalText() ([]byte, error) {
	if b == (Bookmark{}) {
		return nil, nil
	}
	text := fmt.Appendf(nil, "%x-%x", b.Time, int64(b.Pos))
	if b.OrphanFollows {
		text = append(text, orphanFollows...)
	}
	return text, nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bookmark) UnmarshalText(text []byte) error {
	*b = Bookmark{OrphanFollows: bytes.HasSuffix(text, []byte(orphanFollows))}
	_, _ = fmt.Sscanf(string(text), "%x-%x", &b.Time, &b.Pos) // What it misses does not come back.
	if again, _ := b.MarshalText(); string(again) != string(text) || b.Time > math.MaxInt64 || b.Pos < 0 {
		return errors.New("it is not the next of any page")
	}
	return nil
}

// Page is some transfers, and where to go on if there are more.
type Page struct {
	Transfers []*Transfer
	Next      Bookmark
}

func (s *Snapshot) page(rows []found, limit int) (page Page, err error) {
	if len(rows) > limit {
		last, next := rows[limit-1], rows[limit]
		rows, page.Next = rows[:limit], Bookmark{last.Time, last.Pos, next.Time == last.Time && next.Pos == last.Pos}
	}
	page.Transfers = make([]*Transfer, len(rows))
	for i, row := range rows {
		if page.Transfers[i], err = s.describe(row); err != nil {
			return Page{}, err
		}
	}
	return page, nil
}

// ByTx returns the transfers that a transaction sent, in its order.
func (s *Snapshot) ByTx(tx common.Hash, after Bookmark, limit int) (Page, error) {
	rows, err := s.find(selectByTx.sent, false, tx[:], after.Pos, limit+1)
	if err == nil && len(rows) == 0 {
		rows, err = s.find(selectByTx.orphaned, true, tx[:], after.Pos, limit+1)
	}
	if err != nil {
		return Page{}, err
	}
	return s.page(rows, limit)
}

// Filter selects transfers. It can only be made in ways that an index serves.
type Filter struct {
	lists []both
	args  []any
}

// All selects every transfer.
func All() Filter { return Filter{lists: []both{listAll}} }

// From selects what an account sent.
func From(sender common.Address) Filter { return Filter{[]both{listBySender}, []any{sender[:]}} }

// To selects what was sent to an account.
func To(recipient common.Address) Filter { return Filter{[]both{listByRecipient}, []any{recipient[:]}} }

// Involving selects both.
func Involving(account common.Address) Filter {
	return Filter{[]both{listBySender, listByRecipient}, []any{account[:]}}
}

// Labelled selects what anyone sent under a reference.
func Labelled(ref common.Hash) Filter { return Filter{[]both{listByRef}, []any{ref[:]}} }

// LabelledBy selects what one account sent under a reference.
func LabelledBy(ref common.Hash, sender common.Address) Filter {
	return Filter{[]both{listByRefAndSender}, []any{ref[:], sender[:]}}
}

// List returns deposits and burns, newest first, with those that a reorg took away.
func (s *Snapshot) List(filter Filter, after Bookmark, limit int) (Page, error) {
	if after == (Bookmark{}) {
		after.Time = math.MaxInt64
	}
	args := append([]any{int64(after.Time), after.Pos, limit + 1}, filter.args...)
	orphanArgs := slices.Clone(args)
	if after.OrphanFollows {
		orphanArgs[1] = after.Pos + 1
	}
	var rows []found
	for _, list := range filter.lists {
		live, err := s.find(list.sent, false, args...)
		orphans, orphansErr := s.find(list.orphaned, true, orphanArgs...)
		if err := errors.Join(err, orphansErr); err != nil {
			return Page{}, err
		}
		rows = slices.Concat(rows, live, orphans)
	}
	slices.SortFunc(rows, newestFirst)
	return s.page(slices.Compact(rows), limit) // An account may send to itself.
}

// newestFirst puts an orphan after the transfer that took its place, since a reorg can give both one time and position.
func newestFirst(a, b found) int {
	order := cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(b.Pos, a.Pos))
	switch {
	case order != 0 || a.orphaned == b.orphaned:
		return order
	case a.orphaned:
		return 1
	default:
		return -1
	}
}
