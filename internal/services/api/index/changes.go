package index

import (
	"crypto/sha256"
	"database/sql"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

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
	WasFilled    ChangeKind = "filled"
	FillIsFinal  ChangeKind = "fill_final"
	WasForwarded ChangeKind = "forwarded"
	WasReorged   ChangeKind = "reorged"
	Reorg        ChangeKind = "reorg"  // The ledger's blocks from Block on were replaced.
	Blocks       ChangeKind = "blocks" // It only lists hashes, for a reader that has heard from other indexes too.
)

// Change is one event in the stream.
type Change struct {
	// ID is the same in every index. It covers BlockHash, so it differs from that of any change on another branch.
	ID   string
	Kind ChangeKind
	Side protocol.Side
	// Block is the block whose replacement voids the change. For BecameFinal that is the block of the delivery, and not the one
	// that made it final, because a reorg of later blocks leaves the delivery where it is.
	Block     uint64
	BlockHash common.Hash // zero for WasReorged, Reorg and Blocks
	Transfer  *Transfer   // as it is now, except that a BecameFinal shows a debt as its block left it; nil for Reorg and Blocks
	// Accounts are those whose changes include this one. It is nil for Reorg and Blocks, which concern all.
	Accounts []common.Address
	// For Reorg and Blocks, Hashes has the ledger's blocks from Block to Through that have facts. A change at one of these
	// heights is true only if its BlockHash is among them, so a reader need not know who told it, or in what order.
	Through uint64
	Hashes  []common.Hash
	// Final has each lane's newest block that is final, or was before this reorg. The list says nothing of a later block's
	// BecameFinal, because that may be from an index which has seen more of the ledger.
	Final [protocol.Lanes]uint64
	After Cursor // where a reader resumes after this change
}

// phase reads one kind of change from a block. A block's phases always run in the same order.
type phase struct {
	kind  ChangeKind
	lane  int  // A BecameFinal phase reads the next block that has this lane's confirmations.
	debts bool // It is the second of two. It reads the payouts that a block of Ashgrove settled, or the fills of one of Brindle.
}

var phases = func() []phase {
	phases := []phase{{kind: WasReorged}, {kind: WasSent}, {kind: WasDelivered}, {kind: WasDelivered, debts: true}}
	for lane := range protocol.Lanes {
		phases = append(phases, phase{BecameFinal, lane, false}, phase{BecameFinal, lane, true})
	}
	return phases
}()

// selectSettled takes the range of a block's keys, the last payout already read, a limit, and a range of lanes.
var selectSettled = prepareBoth(
	`SELECT DISTINCT payout, inherited FROM @settlements
	WHERE block = $1 AND pos + 0 < $2 AND payout > $3 AND lane BETWEEN $5 AND $6 ORDER BY payout, inherited LIMIT $4`,
	"SELECT pos, FALSE FROM @consumed WHERE settled > 0 AND settled > $1 AND settled < $2 AND pos > $3 AND lane BETWEEN $5 AND $6 ORDER BY pos LIMIT $4")

var firstFinalPhase = slices.IndexFunc(phases, func(p phase) bool { return p.kind == BecameFinal })

// MaxHashes is the most blocks that one change lists. They fit in a webhook's body of the default size.
const MaxHashes = 256

// ListBlocks returns a Blocks or a Reorg for some heights. It ends before through if they have too many blocks to list.
func (s *Snapshot) ListBlocks(kind ChangeKind, side protocol.Side, from, through uint64) (Change, error) {
	var last Pos
	hashes, err := selectAll(s.session, selectBlocks, func(rows *sql.Rows) (hash common.Hash, err error) {
		err = rows.Scan(&last, &hash)
		return hash, err
	}, PosOf(side, from), PosOf(side, through+1), MaxHashes)
	if len(hashes) == MaxHashes {
		through = last.Block()
	}
	list := Change{ID: changeID(kind, side, from, through, hashes), Kind: kind, Side: side, Block: from, Through: through, Hashes: append([]common.Hash{}, hashes...)}
	for lane := range list.Final {
		list.Final[lane] = s.Tips[side].State.Finality().FinalBlock(lane, s.Tips[side].Number)
	}
	return list, err
}

func changeID(parts ...any) string {
	id := sha256.Sum256(fmt.Appendln(nil, parts...))
	return hex.EncodeToString(id[:16])
}

// blocksPerRead bounds the work of one call of Changes, however few changes it finds.
const blocksPerRead = 8

// Changes returns what has happened to an account's transfers since a cursor, or to all transfers if account is nil. It reads
// about limit facts of each side, and none of a side that is Behind, whose branch may be a replaced one. If it returns the
// cursor that it was given, there is nothing more for now. The error is ErrPruned if some of them are gone.
func (s *Snapshot) Changes(cursor Cursor, account *common.Address, limit int) ([]Change, Cursor, error) {
	r := s.newChangeReader(cursor, account, blocksPerRead)
	for _, side := range protocol.Sides {
		if err := r.readSide(side, limit); err != nil {
			return nil, cursor, err
		}
	}
	return r.changes, r.cursor, nil
}

// BlockChanges is Changes for all transfers of one side. It stops at the end of the next block.
func (s *Snapshot) BlockChanges(side protocol.Side, from Point, limit int) ([]Change, Point, error) {
	r := s.newChangeReader(Cursor{from, from}, nil, 0)
	if from.IsAtEnd() {
		r.newBlocks = 1
	}
	err := r.readSide(side, limit)
	return r.changes, r.cursor[side], err
}

func (s *Snapshot) newChangeReader(cursor Cursor, account *common.Address, newBlocks int) *changeReader {
	return &changeReader{Snapshot: s, account: account, cursor: cursor, newBlocks: newBlocks, hashes: map[Pos]common.Hash{}, anchors: map[Pos]uint64{}}
}

func (r *changeReader) readSide(side protocol.Side, limit int) error {
	if r.Behind[side] {
		return nil
	}
	r.side, r.point, r.left = side, &r.cursor[side], limit
	open := r.point.FirstOpen()
	ready, err := r.backUp()
	if !r.Horizon.Covers(side, min(open, r.point.FirstOpen())) {
		return ErrPruned
	}
	if !ready || err != nil {
		return err
	}
	return errors.Join(r.readBlocks(), r.setAnchor())
}

type changeReader struct {
	*Snapshot
	account   *common.Address
	cursor    Cursor
	changes   []Change
	newBlocks int // how many blocks of a side it may begin

	side  protocol.Side
	point *Point
	left  int

	hashes  map[Pos]common.Hash
	anchors map[Pos]uint64
}

func (r *changeReader) setAnchor() (err error) {
	key := PosOf(r.side, r.point.anchored())
	if r.anchors[key] == 0 {
		r.anchors[key], err = r.anchor(r.side, key.Block())
	}
	r.point.Anchor = r.anchors[key]
	return err
}

func (r *changeReader) append(change Change) error {
	err := r.setAnchor()
	change.After = r.cursor
	r.changes = append(r.changes, change)
	return err
}

// add appends a change, with an ID derived from its block and the fact that caused it.
func (r *changeReader) add(kind ChangeKind, block uint64, cause Item, t *Transfer, sent *Sent) error {
	accounts := sent.accounts()
	var hash common.Hash
	if key := PosOf(r.side, block); kind != WasReorged {
		var isKnown bool
		if hash, isKnown = r.hashes[key]; !isKnown {
			if _, err := r.scan(selectBlock, []any{key}, &hash); err != nil {
				return err
			}
			r.hashes[key] = hash
		}
	}
	id := changeID(kind, r.side, block, hash, cause.Tx, cause.Lane, cause.Number)
	return r.append(Change{ID: id, Kind: kind, Side: r.side, Block: block, BlockHash: hash, Transfer: t, Accounts: accounts[:]})
}

func (r *changeReader) enter(block uint64) {
	next := Point{Block: block, Hash: r.histories[r.side].At(block).hash(), Final: r.point.Final, Unmatched: min(r.point.Unmatched, block)}
	if block < r.point.Reach {
		next.Reach, next.ReachAnchor = r.point.Reach, r.point.ReachAnchor
	}
	*r.point = next
}

// backUp moves the cursor back to the fork if a reorg has replaced its block. It reports whether the index has reached the cursor.
func (r *changeReader) backUp() (ready bool, err error) {
	var parted Pos
	forked, err := r.scan(selectFork, []any{r.point.Hash[:]}, &parted)
	if err != nil {
		return false, err
	}
	if r.point.Reach != 0 {
		anchor, err := r.anchor(r.side, r.point.Reach+1)
		if err != nil {
			return false, err
		}
		r.point.astray = r.point.astray || anchor != r.point.ReachAnchor
	}
	from, tip := min(parted.Block(), r.point.Block), r.Tips[r.side].Number
	if !forked {
		holds, err := r.Holds(r.side, *r.point)
		if err != nil || (holds && !r.point.astray) {
			return r.point.Block <= tip, err
		}
		if holds { // Otherwise the reorg was of unknown depth.
			from = r.point.FirstOpen()
		}
		first, _ := r.Heights(r.side)
		from = max(from, first)
	}
	if from = max(from, r.first[r.side]); from > tip {
		return false, nil
	}
	through := max(from, r.point.Block, r.point.Reach)
	change, err := r.ListBlocks(Reorg, r.side, max(from, r.point.listed), through)
	if err != nil {
		return false, err
	}
	for lane, next := range r.point.Final {
		change.Final[lane] = max(change.Final[lane]+1, next) - 1
	}
	if change.Through < through { // The point stays where it is, so a reader that is cut off gets every part again.
		r.point.listed, r.point.Reach, r.point.ReachAnchor = change.Through+1, through, 0 // No anchor is zero.
		change.After = r.cursor
		r.changes = append(r.changes, change)
		return false, nil
	}
	r.point.Reach = min(through, tip)
	if r.point.ReachAnchor, err = r.anchor(r.side, r.point.Reach+1); err != nil {
		return false, err
	}
	r.enter(from)
	for lane, next := range r.point.Final {
		r.point.Final[lane] = min(next, from)
	}
	return true, r.append(change)
}

func (r *changeReader) readBlocks() error {
	tip := r.Tips[r.side].Number
	for lane, next := range r.point.Final { // A finality tag can move without a new block.
		if r.point.Phase == len(phases) && r.point.Block == tip && next <= r.finalBlock(r.side, lane, tip) {
			r.point.Phase = firstFinalPhase
		}
	}
	for blocks := 0; r.left > 0 && r.point.Block <= tip; {
		if r.point.Phase < len(phases) {
			if err := r.readPhase(phases[r.point.Phase]); err != nil {
				return err
			}
			continue
		}
		if blocks++; r.point.Block == tip || blocks > r.newBlocks {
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
		if block > r.finalBlock(r.side, p.lane, r.point.Block) {
			r.point.Phase, r.point.Done = r.point.Phase+1, 0
			return nil
		}
	}
	after, end := max(r.point.Done, PosOf(r.side, block)), PosOf(r.side, block+1)
	switch {
	case p.kind == WasSent || p.kind == WasReorged:
		err = r.readSent(p, block, after, end)
	case p.debts && r.side == protocol.Brindle:
		err = r.readFills(p, block, after, end)
	default:
		err = r.readConsumed(p, block, after, end)
	}
	switch {
	case errors.Is(err, ErrMayLag):
		r.left, err = 0, nil
	case r.left == 0:
	case p.debts && p.kind == BecameFinal: // The lane's two phases run again, because lowering its confirmations makes many blocks final at once.
		r.point.Phase, r.point.Done, r.point.Final[p.lane], r.left = r.point.Phase-1, 0, block+1, r.left-1
	default:
		r.point.Phase, r.point.Done = r.point.Phase+1, 0
	}
	return err
}

func (r *changeReader) pass(kind ChangeKind, block uint64, cause Item, t *Transfer, sent *Sent) error {
	r.left, r.point.Done = r.left-1, cause.Pos
	if t == nil {
		return nil
	}
	return r.add(kind, block, cause, t, sent)
}

// involves reports whether an entry is of the account that is being read, if there is one.
func (r *changeReader) involves(sent *Sent) bool {
	accounts := sent.accounts()
	return r.account == nil || slices.Contains(accounts[:], *r.account)
}

func (r *changeReader) readSent(p phase, block uint64, after, end Pos) error {
	from := sentTable
	if p.kind == WasReorged {
		from = orphanedTable
	}
	entries, err := r.entriesAfter(from, after, end, r.left, func(e *entry) bool { return e.isListed() && r.involves(&e.Sent) })
	for _, row := range r.found(entries) {
		t, err := r.describe(row)
		if err != nil {
			return err
		}
		if err := r.pass(p.kind, block, row.Item, t, row.Sent); err != nil {
			return err
		}
	}
	return err
}

// consumedIn returns the next deliveries that a phase has to consider.
func (r *changeReader) consumedIn(p phase, block uint64, after, end Pos) (rows []taken, _ error) {
	if p.debts {
		lastLane := protocol.Lanes - 1
		if p.kind == BecameFinal {
			lastLane = p.lane
		}
		return r.settledPayouts(selectSettled, PosOf(r.side, block), end, r.point.Done, r.left, p.lane, lastLane)
	}
	source := r.side.Other()
	confirmed := r.finalBlock(source, protocol.Lanes-1, r.Tips[source].Number)
	for {
		entries, err := r.entriesAfter(consumedTable, after, end, r.left, func(e *entry) bool {
			hasEnded := e.Lane == p.lane && !e.outcome.Skipped() // A skipped deposit ends with its refund.
			return (p.kind != BecameFinal || hasEnded) && (e.Kind.IsOnward() || e.RefundTo() == common.Address{} || r.involves(&e.Sent))
		})
		for i := 0; err == nil && i < len(entries) && len(rows) < r.left; i++ {
			// Where only the source knows the owner, an entry is passed over only if it is confirmed there as another's.
			var sent *Sent
			e := entries[i]
			if after = e.Pos; !r.involves(&e.Sent) {
				sent, err = r.sent(source, e.Lane, e.Number)
			}
			if sent == nil || sent.Owner == *r.account || sent.Pos.Block() > confirmed {
				rows = append(rows, taken{e.consumed(), r.Snapshot})
			}
		}
		if err != nil || len(entries) < r.left || len(rows) == r.left {
			return rows, err
		}
	}
}

func (r *changeReader) readConsumed(p phase, block uint64, after, end Pos) error {
	rows, err := r.consumedIn(p, block, after, end)
	if err != nil {
		return err
	}
	for _, consumed := range rows {
		sent, err := consumed.by.sent(r.side.Other(), consumed.Lane, consumed.Number)
		if err != nil {
			return err
		}
		t, decided, err := r.subject(p, block, consumed, sent)
		if err != nil || !decided {
			r.left = 0
			return err
		}
		kind := p.kind
		if p.debts && t != nil && isForwarded(t) {
			kind = WasForwarded
		}
		if kind == WasDelivered && t != nil && t.Fill != nil && sent.Kind == protocol.FastDeposit {
			if err := r.announceUnmatched(t, sent, consumed.Pos); err != nil {
				return err
			}
		}
		if err := r.pass(kind, block, consumed.Item, t, sent); err != nil {
			return err
		}
	}
	return nil
}

func isForwarded(t *Transfer) bool { return t.Onward != nil && t.Onward.Forwarded != nil }

// subject returns the transfer to announce for something that an inbox consumed, or nil if there is none. A change that is
// passed over never comes again, so it reports that the matter is undecided while more blocks could change the answer.
func (r *changeReader) subject(p phase, block uint64, consumed taken, sent *Sent) (t *Transfer, decided bool, err error) {
	s := consumed.by
	if sent == nil {
		return nil, s.hasOutlasted(consumed.Pos), nil
	}
	// SECURITY: until the source's entry is confirmed, it may be another transfer's, on a branch that a reorg has replaced.
	if !s.isConfirmed(sent) {
		return nil, false, nil
	}
	if !r.involves(sent) {
		return nil, true, nil
	}
	// An onward burn that goes on ends in its second route's changes. These never depend on another route's blocks.
	if consumed.ForwardBy != 0 && (p.debts || p.kind == BecameFinal) {
		passage, err := s.passageOf(consumed.Pos)
		if passage == nil || !p.debts || (passage.kind == wasForwarded && p.kind == BecameFinal) {
			return nil, true, err
		}
		if t, err = s.ownerOf(sent, consumed.Consumed); t == nil || (p.kind == BecameFinal && !t.Final()) { // A repair has undone the delivery.
			return nil, true, err
		}
		return t, true, nil
	}
	if p.debts && consumed.Pos.Block() == block { // Its delivery has a change with the same ID.
		return nil, true, nil
	}
	// SECURITY: each end of a debt has a change of its own, and a reader must not be told twice that it was paid.
	if p.debts || p.kind == BecameFinal {
		if t, err = s.ownerBefore(PosOf(r.side, block+1), sent, consumed.Consumed); t == nil || err != nil {
			return nil, true, err
		}
	}
	if p.debts {
		if before, err := s.ownerBefore(PosOf(r.side, block), sent, consumed.Consumed); err != nil || before.Stage == t.Stage {
			return nil, true, err
		}
	}
	if p.debts && t.Refund != nil && t.Debt.Struck > 0 { // Brindle's part of the repair may show that the refund is not this deposit's.
		if diverged, err := s.hasDiverged(protocol.Ashgrove, consumed.Lane); diverged || err != nil {
			return nil, false, err
		}
	}
	if p.kind != BecameFinal {
		t, err = s.ownerOf(sent, consumed.Consumed)
		return t, true, err
	}
	if t.Final() || (t.Stage == Unknown && consumed.Outcome == protocol.Parked) {
		return t, true, err
	}
	// A void waits for its repair to be deep. Anything else is a delivery that a repair has undone.
	return nil, t.Stage != transfer.Voided, nil
}

// owner returns the transfer that an inbox consumed, or for a refund its deposit. It is nil if the source has no such entry.
func (s *Snapshot) owner(consumed Consumed) (*Transfer, error) {
	source := consumed.Pos.Side().Other()
	sent, err := s.sent(source, consumed.Lane, consumed.Number)
	if err == nil && (consumed.Number > s.Tips[source].Totals.Outbox[consumed.Lane].Count || sent != nil && !s.isConfirmed(sent)) {
		err = s.checkLag(source, consumed.Lane)
	}
	if sent == nil || err != nil {
		return nil, err
	}
	return s.ownerOf(sent, consumed)
}

// ownerBefore is ownerOf without what happened to a debt from a key on.
func (s *Snapshot) ownerBefore(key Pos, sent *Sent, consumed Consumed) (*Transfer, error) {
	s.debtsBefore = key
	defer func() { s.debtsBefore = 0 }()
	return s.ownerOf(sent, consumed)
}

func (s *Snapshot) ownerOf(sent *Sent, consumed Consumed) (*Transfer, error) {
	if sent.Bare() != consumed.Bare() {
		return nil, nil
	}
	if deposit, err := s.refundedBy(*sent); deposit != nil || err != nil {
		return deposit, err
	}
	return s.describe(found{Sent: sent})
}

// refundedBy returns the deposit that an entry refunds. It is nil if the entry is no refund, or refunds a forgery.
func (s *Snapshot) refundedBy(sent Sent) (*Transfer, error) {
	if sent.Kind != protocol.Refund {
		return nil, nil
	}
	deposit, err := s.byID(transfer.ID{Direction: protocol.Deposits, Lane: sent.Lane, Number: sent.Detail})
	if deposit == nil || deposit.Refund == nil || deposit.Refund.ID.Number != sent.Number {
		return nil, err
	}
	return deposit, err
}
