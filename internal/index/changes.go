package index

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// ChangeKind is the type of an event in the stream.
type ChangeKind string

// The values are part of the API.
const (
	WasSent      ChangeKind = "sent"
	WasDelivered ChangeKind = "delivered"
	BecameFinal  ChangeKind = "final"
	WasReorged   ChangeKind = "reorged"
	Reorg        ChangeKind = "reorg" // The ledger's blocks from Block on were replaced.
)

// Change is one event in the stream.
type Change struct {
	// ID is the same in every index, and differs from that of any change which a reorg voided.
	ID   string
	Kind ChangeKind
	Side protocol.Side
	// Block is the block whose replacement voids the change. For BecameFinal that is the block of the delivery, and not the one
	// that made it final, because a reorg of later blocks leaves the delivery where it is.
	Block    uint64
	Transfer *Transfer // as it is now; nil for a Reorg
	After    Cursor    // where a reader resumes after this change
}

// Cursor is a position in both ledgers' changes. Changes are derived from the facts, block by block and in a fixed order, so a
// cursor means the same to every index of the same ledgers.
type Cursor [2]Point

// Point is a position in one ledger's changes.
type Point struct {
	Block uint64
	// Hash shows whether a reorg has replaced the block. It is zero if the block was already final when it was indexed.
	Hash  common.Hash
	Phase int // which of the block's phases is under way
	Done  Pos // the last fact that has been read in that phase
	// Final is each lane's first block whose ends have not been announced as final. Keeping it here means that a change of
	// the lane's confirmations neither skips a block nor repeats one.
	Final [protocol.Lanes]uint64
}

// phase reads one kind of change from a block. A block's phases always run in the same order.
type phase struct {
	kind  ChangeKind
	query statement
	lane  int  // A BecameFinal phase reads the next block that has this lane's confirmations.
	debts bool // It is the second of the lane's two, and reads the entries whose debts the block settled.
}

// A phase's query takes the range of the block's keys, the last key already read, an account or NULL, and a limit.
const involving = " AND (CAST($4 AS BYTEA) IS NULL OR sender = $4 OR recipient = $4)"

var phases = func() []phase {
	// SQLite starts its search from only one lower bound. With two, each read of a large block would start at its beginning.
	const inBlock = "pos > CASE WHEN CAST($3 AS BIGINT) > CAST($1 AS BIGINT) THEN $3 ELSE $1 END AND pos < $2"
	const settledInBlock, rest = "settled > 0 AND settled > $1 AND settled < $2 AND pos > $3", " ORDER BY pos LIMIT $5"
	sent := preparePair(inBlock + involving + " AND kind <> 3" + rest)
	consumed := func(conditions string) statement {
		return prepare("SELECT " + consumedColumns + " FROM consumed WHERE " + conditions + involving + rest)
	}
	phases := []phase{
		{kind: WasReorged, query: sent.orphaned}, {kind: WasSent, query: sent.sent},
		{kind: WasDelivered, query: consumed(inBlock)}, {kind: WasDelivered, query: consumed(settledInBlock)},
	}
	for lane := range protocol.Lanes {
		// A skipped deposit ends with its refund.
		ended := fmt.Sprintf(" AND lane = %d AND outcome < %d", lane, protocol.Refused)
		phases = append(phases,
			phase{BecameFinal, consumed(inBlock + ended), lane, false}, phase{BecameFinal, consumed(settledInBlock + ended), lane, true})
	}
	return phases
}()

// Now returns the cursor after all changes up to these blocks.
func (t Tips) Now() (cursor Cursor) {
	for side, tip := range t {
		cursor[side] = Point{Block: tip.Number, Hash: tip.Hash, Phase: len(phases)}
		for lane := range protocol.Lanes {
			cursor[side].Final[lane] = tip.State.Finality().FinalBlock(lane, tip.Number) + 1
		}
	}
	return cursor
}

// Beginning is the cursor before all changes.
func Beginning(deployment protocol.Deployment) (cursor Cursor) {
	for _, side := range protocol.Sides {
		first := deployment.End(side).DeployedAt
		cursor[side] = Point{Block: first, Final: [protocol.Lanes]uint64{first, first, first}}
	}
	return cursor
}

const pointFormat = "%d.%d.%x.%d.%d.%d.%x"

func (c Cursor) String() string {
	texts := make([]string, len(c))
	for side, point := range c {
		texts[side] = fmt.Sprintf(pointFormat, point.Block, point.Phase, int64(point.Done), point.Final[0], point.Final[1], point.Final[2], point.Hash[:])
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
		// The round trip below catches errors.
		_, _ = fmt.Sscanf(part, pointFormat, &point.Block, &point.Phase, &point.Done, &point.Final[0], &point.Final[1], &point.Final[2], &hash)
		point.Hash = common.BytesToHash(hash)
		valid = valid && point.Block <= maxBlock && point.Phase >= 0 && point.Phase <= len(phases) && point.Done >= 0
	}
	if !valid || c.String() != text {
		return Cursor{}, errors.New("it is not the id of any message")
	}
	return c, nil
}

// Elsewhere prepares a cursor for use with another index. That index may have seen other reorgs, so its orphans have other
// keys.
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
func (s *Snapshot) Knows(side protocol.Side, point Point) (bool, error) {
	if point.Hash == (common.Hash{}) || point.Hash == s.histories[side].At(point.Block).hash() {
		return true, nil
	}
	return s.scan(selectFork, []any{point.Hash[:]}, new(Pos))
}

// blocksPerRead bounds the work of one call of Changes, however few changes it finds.
const blocksPerRead = 8

// Changes returns what has happened to an account's transfers since a cursor, or to all transfers if account is nil. It reads
// about limit facts of each side. If it returns the cursor that it was given, there is nothing more for now.
func (s *Snapshot) Changes(cursor Cursor, account *common.Address, limit int) ([]Change, Cursor, error) {
	r := &changeReader{Snapshot: s, cursor: cursor, versions: map[Pos]blockVersion{}}
	if account != nil {
		r.account = account[:]
	}
	for _, side := range protocol.Sides {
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

	side  protocol.Side
	point *Point
	left  int

	versions map[Pos]blockVersion
}

// blockVersion distinguishes blocks of one height. It also changes when one reorg removes a block and another restores it.
type blockVersion struct {
	hash      common.Hash
	comebacks int64
}

var selectVersion = prepare("SELECT b.hash, COALESCE((SELECT c.times FROM comebacks c WHERE c.hash = b.hash), 0) FROM blocks b WHERE b.pos = $1")

// add appends a change, with an ID derived from its block and the fact that caused it.
func (r *changeReader) add(kind ChangeKind, block uint64, cause Item, t *Transfer) error {
	key := PosOf(r.side, block)
	version, known := r.versions[key]
	if !known {
		found, err := r.scan(selectVersion, []any{key}, &version.hash, &version.comebacks)
		if err != nil {
			return err
		}
		if !found { // A reorg's first new block has no row if it was read as part of a range.
			version.hash = cause.Tx
		} else {
			r.versions[key] = version
		}
	}
	if kind == Reorg {
		cause = Item{} // The block that a reader had reached differs between readers of one reorg.
	}
	id := sha256.Sum256(fmt.Append(nil, kind, r.side, block, version.hash, version.comebacks, cause.Tx, cause.Lane, cause.Number))
	r.changes = append(r.changes, Change{hex.EncodeToString(id[:16]), kind, r.side, block, t, r.cursor})
	return nil
}

func (r *changeReader) enter(block uint64) {
	*r.point = Point{Block: block, Hash: r.histories[r.side].At(block).hash(), Final: r.point.Final}
}

// backUp moves the cursor back to the fork if a reorg has replaced its block.
func (r *changeReader) backUp() error {
	var parted Pos
	if forked, err := r.scan(selectFork, []any{r.point.Hash[:]}, &parted); !forked || parted.Block() > r.Tips[r.side].Number {
		if forked {
			r.left = 0 // The new branch has not been indexed yet.
		}
		return err
	}
	replaced := r.point.Hash
	r.enter(parted.Block())
	for lane, next := range r.point.Final {
		r.point.Final[lane] = min(next, parted.Block())
	}
	return r.add(Reorg, parted.Block(), Item{Place: Place{Tx: replaced}}, nil)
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

// readPhase continues a phase, and advances to the next unless it reaches the limit or has to wait for the other ledger.
func (r *changeReader) readPhase(p phase) (err error) {
	block := r.point.Block
	if p.kind == BecameFinal {
		block = r.point.Final[p.lane]
		if block > r.Tips[r.side].State.Finality().FinalBlock(p.lane, r.point.Block) {
			r.point.Phase, r.point.Done = r.point.Phase+1, 0
			return nil
		}
	}
	args := []any{PosOf(r.side, block), PosOf(r.side, block+1), r.point.Done, r.account, r.left}
	if p.kind == WasSent || p.kind == WasReorged {
		err = r.readSent(p, block, args)
	} else {
		err = r.readConsumed(p, block, args)
	}
	switch {
	case r.left == 0:
	case p.debts: // The lane's two phases run again, because lowering its confirmations makes many blocks final at once.
		r.point.Phase, r.point.Done, r.point.Final[p.lane], r.left = r.point.Phase-1, 0, block+1, r.left-1
	default:
		r.point.Phase, r.point.Done = r.point.Phase+1, 0
	}
	return err
}

func (r *changeReader) pass(kind ChangeKind, block uint64, cause Item, t *Transfer) error {
	r.left, r.point.Done = r.left-1, cause.Pos
	if t == nil {
		return nil
	}
	return r.add(kind, block, cause, t)
}

func (r *changeReader) readSent(p phase, block uint64, args []any) error {
	rows, err := r.find(p.query, p.kind == WasReorged, args...)
	for _, row := range rows {
		t, err := r.describe(row)
		if err != nil {
			return err
		}
		if err := r.pass(p.kind, block, row.Item, t); err != nil {
			return err
		}
	}
	return err
}

func (r *changeReader) readConsumed(p phase, block uint64, args []any) error {
	rows, err := selectAll(r.session, p.query, scanConsumed, args...)
	for _, consumed := range rows {
		t, err := r.owner(consumed)
		if err != nil {
			return err
		}
		if t == nil && r.Tips[r.side.Other()].Time <= consumed.Time {
			r.left = 0 // Wait for the source's indexer. An entry still missing after the delivery's time was forged.
			return nil
		}
		if t != nil && p.kind == BecameFinal && !t.Final() {
			t = nil // This is a debt that has just been paid, or a delivery that a repair has undone.
		}
		if err := r.pass(p.kind, block, consumed.Item, t); err != nil {
			return err
		}
	}
	return err
}

// owner returns the transfer that an inbox consumed, or for a refund its deposit. It is nil if the source has no such entry.
func (s *Snapshot) owner(consumed Consumed) (*Transfer, error) {
	sent, err := s.sent(consumed.Pos.Side().Other(), consumed.Lane, consumed.Number)
	if sent == nil || sent.Entry != consumed.Entry {
		return nil, err
	}
	if deposit, err := s.refundedBy(*sent); deposit != nil || err != nil {
		return deposit, err
	}
	return s.describe(found{Sent: *sent})
}

// refundedBy returns the deposit that an entry refunds. It is nil if the entry is no refund, or refunds a forgery.
func (s *Snapshot) refundedBy(sent Sent) (*Transfer, error) {
	if sent.Kind != protocol.Refund {
		return nil, nil
	}
	deposit, err := s.ByID(transfer.ID{Direction: protocol.Deposits, Lane: sent.Lane, Number: sent.Detail})
	if deposit == nil || deposit.Back == nil || deposit.Back.ID.Number != sent.Number {
		return nil, err
	}
	return deposit, err
}
