package index

import (
	"errors"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
)

// ChangeKind is what happened.
type ChangeKind string

// The kinds.
const (
	WasSent      ChangeKind = "sent"
	WasDelivered ChangeKind = "delivered"
	BecameFinal  ChangeKind = "final"
	WasReorged   ChangeKind = "reorged"
	Reorg        ChangeKind = "reorg" // of a ledger, from Block on
)

// Change is one thing that a block did.
type Change struct {
	Kind     ChangeKind
	Side     Side
	Block    uint64
	Cause    Item      // the fact behind it
	Transfer *Transfer // as it is now; nil for a Reorg
	After    Cursor    // from where to go on
}

// Cursor is a place in both ledgers' changes. Changes are not stored but read from the facts, block by block and in a fixed
// order, so a cursor means the same to any index of the same ledgers.
type Cursor [2]Point

// Point is a place in one ledger's changes.
type Point struct {
	Block uint64
	// Hash tells if a reorg has replaced the block. It is zero for one that was settled when it was indexed.
	Hash  common.Hash
	Phase int // which of the block's phases is under way
	Done  Pos // the last fact of that phase that has been passed
}

// phase is one kind of a block's changes.
type phase struct {
	kind  ChangeKind
	query statement
	lane  int // of a final phase, whose facts are that lane's depth back
}

// The parameters of a phase's query are the range of keys, the last that is done, an account or NULL, and a limit.
const involving = " AND pos > $3 AND (CAST($4 AS BYTEA) IS NULL OR sender = $4 OR recipient = $4)"

var phases = func() []phase {
	const inBlock, settledInBlock, rest = "pos < $2 AND pos > $1", "settled > 0 AND settled > $1 AND settled < $2", " ORDER BY pos LIMIT $5"
	sent := prepareBoth(inBlock + involving + " AND kind <> 3" + rest)
	consumed := func(conditions string) statement {
		return prepare("SELECT " + consumedColumns + " FROM consumed WHERE " + conditions + involving + rest)
	}
	phases := []phase{
		{kind: WasReorged, query: sent.orphaned}, {kind: WasSent, query: sent.sent},
		{kind: WasDelivered, query: consumed(inBlock)}, {kind: WasDelivered, query: consumed(settledInBlock)},
	}
	for lane := range protocol.Lanes {
		// A skipped deposit ends with its refund.
		ended := fmt.Sprintf(" AND lane = %d AND outcome < %d", lane, Refused)
		phases = append(phases, phase{BecameFinal, consumed(inBlock + ended), lane}, phase{BecameFinal, consumed(settledInBlock + ended), lane})
	}
	return phases
}()

// Now is the cursor after all changes up to these marks.
func (t Tips) Now() (cursor Cursor) {
	for side, tip := range t {
		cursor[side] = Point{Block: tip.Number, Hash: tip.Hash, Phase: len(phases)}
	}
	return cursor
}

// Beginning is the cursor before all changes.
func Beginning(deployment protocol.Deployment) Cursor {
	return Cursor{{Block: deployment.Ashgrove.DeployedAt}, {Block: deployment.Brindle.DeployedAt}}
}

func (c Cursor) String() string {
	texts := make([]string, len(c))
	for side, point := range c {
		texts[side] = fmt.Sprintf("%d.%d.%x.%x", point.Block, point.Phase, int64(point.Done), point.Hash[:])
	}
	return strings.Join(texts, "-")
}

// ParseCursor reads the form that String writes.
func ParseCursor(text string) (c Cursor, err error) {
	first, second, _ := strings.Cut(text, "-")
	valid := true
	for side, part := range []string{first, second} {
		var hash []byte
		point := &c[side]
		_, _ = fmt.Sscanf(part, "%d.%d.%x.%x", &point.Block, &point.Phase, &point.Done, &hash) // What it misses does not come back.
		point.Hash = common.BytesToHash(hash)
		valid = valid && point.Block <= maxBlock && point.Phase >= 0 && point.Phase <= len(phases) && point.Done >= 0
	}
	if !valid || c.String() != text {
		return Cursor{}, errors.New("it is not the id of any message")
	}
	return c, nil
}

// Elsewhere prepares a cursor for use with another index, which has seen other reorgs and so keys its orphans otherwise.
func (c Cursor) Elsewhere() Cursor {
	for side := range c {
		if phases[min(c[side].Phase, len(phases)-1)].kind == WasReorged {
			c[side].Done = 0
		}
	}
	return c
}

var selectFork = prepare("SELECT parted FROM forks WHERE hash = $1")

// Knows reports whether the index has, or had before a reorg, the block that a point is in.
func (s *Snapshot) Knows(side Side, point Point) (bool, error) {
	if point.Hash == (common.Hash{}) || point.Hash == s.trails[side].At(point.Block).hash() {
		return true, nil
	}
	return s.scan(selectFork, []any{point.Hash[:]}, new(Pos))
}

// blocksPerRead bounds the work of one call of Changes, however few changes it finds.
const blocksPerRead = 8

// Changes returns what has happened since a cursor, to an account's transfers or, if it is nil, to all. It reads about
// limit facts of each side. If the cursor that it returns is the one it was given, there is nothing more for now.
func (s *Snapshot) Changes(cursor Cursor, account *common.Address, limit int) ([]Change, Cursor, error) {
	r := &changeReader{Snapshot: s, cursor: cursor}
	if account != nil {
		r.account = account[:]
	}
	for _, side := range Sides {
		r.side, r.point, r.left = side, &r.cursor[side], limit
		if err := errors.Join(r.backUp(), r.readBlocks()); err != nil {
			return nil, cursor, err
		}
	}
	return r.changes, r.cursor, nil
}

type changeReader struct {
	*Snapshot
	account any
	cursor  Cursor
	changes []Change

	side  Side
	point *Point
	left  int
}

func (r *changeReader) enter(block uint64) {
	*r.point = Point{Block: block, Hash: r.trails[r.side].At(block).hash()}
}

// backUp takes a point that a reorg has left on a dead branch back to the fork.
func (r *changeReader) backUp() error {
	var parted Pos
	if forked, err := r.scan(selectFork, []any{r.point.Hash[:]}, &parted); !forked || parted.Block() > r.Tips[r.side].Number {
		if forked {
			r.left = 0 // The new branch is not in yet.
		}
		return err
	}
	r.enter(parted.Block())
	r.changes = append(r.changes, Change{Kind: Reorg, Side: r.side, Block: parted.Block(), Cause: Item{Place: Place{Tx: r.point.Hash}}, After: r.cursor})
	return nil
}

func (r *changeReader) readBlocks() error {
	tip := r.Tips[r.side].Number
	for blocks := 0; r.left > 0 && r.point.Block <= tip; {
		if r.point.Phase < len(phases) {
			if err := r.readPhase(phases[r.point.Phase]); err != nil {
				return err
			}
			continue
		}
		if blocks++; r.point.Block == tip || blocks > blocksPerRead {
			break
		}
		r.enter(r.point.Block + 1)
	}
	return nil
}

// readPhase goes on with a phase, and ends it unless it runs out of its allowance or has to wait.
func (r *changeReader) readPhase(p phase) (err error) {
	block := r.point.Block
	if p.kind == BecameFinal {
		block -= r.Tips[r.side].State.Depths[p.lane] - 1
	}
	if block <= r.point.Block {
		args := []any{PosOf(r.side, block), PosOf(r.side, block+1), r.point.Done, r.account, r.left}
		if p.kind == WasSent || p.kind == WasReorged {
			err = r.readSent(p, args)
		} else {
			err = r.readConsumed(p, args)
		}
	}
	if r.left > 0 {
		r.point.Phase, r.point.Done = r.point.Phase+1, 0
	}
	return err
}

func (r *changeReader) pass(kind ChangeKind, cause Item, t *Transfer) {
	r.left, r.point.Done = r.left-1, cause.Pos
	if t != nil {
		r.changes = append(r.changes, Change{kind, r.side, r.point.Block, cause, t, r.cursor})
	}
}

func (r *changeReader) readSent(p phase, args []any) error {
	rows, err := r.find(p.query, p.kind == WasReorged, args...)
	for _, row := range rows {
		t, err := r.describe(row)
		if err != nil {
			return err
		}
		r.pass(p.kind, row.Item, t)
	}
	return err
}

func (r *changeReader) readConsumed(p phase, args []any) error {
	rows, err := selectAll(r.session, p.query, scanConsumed, args...)
	for _, consumed := range rows {
		t, err := r.owner(consumed)
		if err != nil {
			return err
		}
		if t == nil && r.Tips[r.side.Other()].Time <= consumed.Time {
			r.left = 0 // Its source is not indexed yet. Once that is past the delivery, what it still lacks was forged.
			return nil
		}
		if t != nil && p.kind == BecameFinal && !t.Final() {
			t = nil // A debt that has just been paid, or a delivery that a repair has undone.
		}
		r.pass(p.kind, consumed.Item, t)
	}
	return err
}

// owner returns the transfer that an inbox consumed, or for a refund its deposit. It is nil if the source has no such entry.
func (s *Snapshot) owner(consumed Consumed) (*Transfer, error) {
	sent, err := s.sent(consumed.Pos.Side().Other(), consumed.Lane, consumed.Number)
	if sent == nil || sent.Entry != consumed.Entry {
		return nil, err
	}
	if sent.Kind == protocol.Refund {
		deposit, err := s.ByID(client.ID{Direction: protocol.Deposits, Lane: sent.Lane, Number: sent.Detail})
		if err != nil || (deposit != nil && deposit.Back != nil && deposit.Back.ID.Number == sent.Number) {
			return deposit, err
		}
	}
	return s.describe(found{Sent: *sent})
}
