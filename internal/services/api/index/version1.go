package index

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// After a takeover, the database may also have the tables that version 1 kept of the old bridge. They are only ever read, by
// the same statements wherever their columns allow. If they are missing or end early, version1_restore.go makes others like them.

// Unknown is the stage of a transfer of version 1 whose end those tables do not show. It is never final.
const Unknown transfer.Stage = "unknown"

const version1Schema = 13

// archive describes version 1's tables.
type archive struct {
	prefix string
	// hasOriginal means that the database has version 1's own tables, whichever are read.
	hasOriginal bool
	histories   [2]History
	first       [2]uint64
	// last is each side's newest block with facts. It is zero if there is none.
	last [2]transfer.Block
}

var selectLastFacts = prepareVersion1("SELECT pos, hash FROM @blocks WHERE pos >= $1 AND pos < $2 ORDER BY pos DESC LIMIT 1")

// findArchive returns nil unless the database has tables of both of the old bridge's ledgers.
func (s *Store) findArchive(t *session) (*archive, error) {
	var original *archive
	if !s.isGuest { // Version 1's own tables are the first route's.
		var err error
		if original, err = s.findTables(t.version1("")); err != nil || original.isWhole() {
			return original, err
		}
	}
	restored, err := s.findTables(t.restored())
	if restored == nil {
		return original, err
	}
	restored.hasOriginal = original != nil
	return restored, nil
}

func (s *Store) findTables(old *session) (*archive, error) {
	hasTables := "SELECT COUNT(*) > 0 FROM sqlite_schema WHERE name = '%sorphaned'"
	if s.db.IsPostgres {
		hasTables = "SELECT to_regclass('%sorphaned') IS NOT NULL"
	}
	var exists bool
	if err := old.tx.QueryRowContext(old.ctx, old.pool.adapt(fmt.Sprintf(hasTables, old.prefix))).Scan(&exists); !exists {
		return nil, err
	}
	found := &archive{prefix: old.prefix, hasOriginal: old.prefix == ""}
	var identity string
	if _, err := old.scan(selectSetting, []any{"identity"}, &identity); err != nil {
		return nil, err
	}
	takenOver, _ := s.route.TakenOver()
	for _, side := range protocol.Sides {
		end := takenOver.End(side)
		if found.hasOriginal && (!strings.HasPrefix(identity, fmt.Sprintf("version %d of ", version1Schema)) ||
			!strings.Contains(identity, fmt.Sprintf("{%d %s %s ", end.ChainID, end.Bridge, end.Token))) {
			return nil, ErrForeign
		}
		var last Pos
		history, err := old.summaries(side, stateKept)
		if err == nil {
			_, err = old.scan(selectLastFacts, []any{PosOf(side, 0), endOf(side)}, &last, &found.last[side].Hash)
		}
		if err != nil || len(history) == 0 {
			return nil, err
		}
		found.histories[side], found.first[side], found.last[side].Number = history, end.DeployedAt, last.Block()
	}
	return found, nil
}

// version1 returns the same transaction, for the tables of version 1 that have a prefix.
func (t *session) version1(prefix string) *session {
	return &session{store: t.store, ctx: t.ctx, tx: t.tx, ended: t.ended, pool: t.pool, bound: map[statement]runner{}, effort: t.effort, progress: t.progress, isVersion1: true, prefix: prefix}
}

// isWhole reports whether there are tables, and they go on until the old bridge was closed and drained.
func (a *archive) isWhole() bool {
	if a == nil || len(a.histories[protocol.Ashgrove]) == 0 || len(a.histories[protocol.Brindle]) == 0 {
		return false
	}
	for _, side := range protocol.Sides {
		source, destination := a.histories[side].Tip(), a.histories[side.Other()].Tip()
		for lane, sent := range source.Totals.Outbox {
			if !hasClosed(source) || sent.Position != destination.Totals.Inbox[lane].Position {
				return false
			}
		}
	}
	return true
}

func (s *Snapshot) lacksVersion1() bool { return s.isTakeover && !s.archive.isWhole() }

// checkVersion1 returns ErrLacksVersion1 if transfers of the old bridge may be missing from a time on.
func (s *Snapshot) checkVersion1(since uint64) error {
	for side := 0; s.lacksVersion1() && side < len(s.Tips); side++ {
		handover, at := PosOf(protocol.Side(side), s.Tips[side].HandedOverAt), s.Horizon.Time // Its block may have been pruned.
		if _, err := s.scan(selectNextBlockTime, []any{handover, handover + 1}, &at); err != nil || handover.Block() == 0 || at >= since {
			return cmp.Or(err, ErrLacksVersion1)
		}
	}
	return nil
}

func hasClosed(old *Summary) bool {
	return old.State != nil && version1.Phase(old.State.Phase) >= version1.Closed
}

// Version1Setting returns what version 1 saved under a name, or "".
func (s *Store) Version1Setting(ctx context.Context, name string) (value string, err error) {
	if old := s.archive.Load(); old == nil || !old.hasOriginal {
		return "", nil
	}
	err = s.read(ctx, func(t *session) error {
		_, err := t.version1("").scan(selectSetting, []any{name}, &value)
		return err
	})
	return value, err
}

// hasArchive reports whether the ledger, up to a block, has all the blocks whose facts are in version 1's tables.
func (ix *Indexer) hasArchive(ctx context.Context, old *archive, number uint64, at common.Hash) (bool, error) {
	last := old.last[ix.side]
	if tip := ix.store.History(ix.side).Tip(); ix.hasCommitted && tip != nil && tip.State != nil {
		if isFinal := last.Number <= tip.State.Finality().FinalBlock(protocol.Lanes-1, tip.Number); isFinal {
			return tip.State.HasArchive, nil
		}
	}
	if last == (transfer.Block{}) || last.Number > number {
		return last.Number <= number, nil
	}
	header, err := ix.onBranch(number, at).HeaderByNumber(ctx, last.Number)
	return header.Hash == last.Hash, err
}

// addVersion1 gives a snapshot its view of version 1's tables.
func (s *Snapshot) addVersion1() {
	old := newSnapshot(s.version1(s.archive.prefix), s.archive.first, func(transfer.ID) uint64 { return 0 })
	old.heir, old.histories, s.Version1 = s, s.archive.histories, old
	for side, history := range old.histories {
		old.Tips[side] = new(*history.Tip())
		old.Tips[side].State = cmp.Or(history.Tip().State, s.Tips[side].State)
		// Version 1's facts go on gaining confirmations by its own rule, unless a reorg has replaced some since it stopped.
		if now, state := s.Tips[side], *old.Tips[side].State; s.isArchiveOn(protocol.Side(side)) {
			state.TagLag = cmp.Or(now.State.TagLag, state.TagLag)
			old.heads[side] = &Summary{Number: now.Number, State: &state}
		}
	}
}

// isArchiveOn reports whether a ledger has the blocks of the archive's facts. Only final blocks are restored.
func (s *Snapshot) isArchiveOn(side protocol.Side) bool {
	return s.archive.prefix == restoredPrefix || s.Tips[side].State.HasArchive
}

// head returns the block from which confirmations are counted.
func (s *Snapshot) head(side protocol.Side) *Summary { return cmp.Or(s.heads[side], s.Tips[side]) }

// finalBlock returns a lane's newest block that is final at a height. Version 1's last block stands for all that came after it.
func (s *Snapshot) finalBlock(side protocol.Side, lane int, height uint64) uint64 {
	head := s.head(side)
	if height == s.Tips[side].Number {
		return min(height, head.State.Finality().FinalBlock(lane, head.Number))
	}
	return s.Tips[side].State.Finality().FinalBlock(lane, height)
}

// Heights returns the blocks, from first up to end, of which the snapshot can say which have events. The two bridges of a
// takeover divide each ledger at the handover.
//
// SECURITY: a list of blocks voids every event at its heights that it leaves out, even one of the other bridge.
func (s *Snapshot) Heights(side protocol.Side) (first, end uint64) {
	tip := s.Tips[side]
	switch {
	case s.isVersion1:
		end = tip.State.Finality().FinalBlock(protocol.Lanes-1, tip.Number) + 1
		return s.first[side], min(end, cmp.Or(s.heir.Tips[side].HandedOverAt, end))
	case s.isTakeover:
		return max(cmp.Or(tip.HandedOverAt, tip.Number+1), s.Horizon.Blocks[side]), tip.Number + 1
	}
	return max(s.first[side], s.Horizon.Blocks[side]), tip.Number + 1
}

// doubt withdraws what version 1's tables say of a transfer, if that may have changed since.
func (s *Snapshot) doubt(t *Transfer, isUnknown bool) {
	onLedger := s.heir.isArchiveOn(protocol.Ashgrove) && s.heir.isArchiveOn(protocol.Brindle)
	lasts := t.Ended() || (t.Stage == transfer.Reorged && hasClosed(s.Tips[t.Direction.Source()]))
	t.Debt.Owed = 0 // Any part of an old creditor's sum may have been paid.
	if t.Version1 = true; isUnknown || !lasts || !(onLedger || t.Final()) {
		t.Stage, t.Reason, t.Destination, t.Debt = Unknown, "", nil, transfer.Fate{}
	}
}

// Version 1 kept one sum for each creditor. A payment that left nothing owed ended all of the creditor's payouts, and is named in
// their column settled. The Escrow takes what is left as the first range of the creditor's line.
var (
	selectVersion1Debt = prepareVersion1("SELECT CAST(COALESCE(SUM(change), 0) AS BIGINT) FROM @debts WHERE creditor = $1")
	selectVersion1End  = prepareVersion1("SELECT d.pos, d.tx, d.time FROM @consumed c JOIN @debts d ON d.pos = c.settled WHERE c.pos = $1 AND d.pos < $2")
	selectVersion1Cut  = prepareVersion1("SELECT pos FROM @debts WHERE creditor = $1 AND pos > $2 AND pos <= $3 AND change < 0 AND NOT paid LIMIT 1")
	insertInherited    = prepareVersion1("INSERT INTO " + tablePrefix + "settlements SELECT " + settlementOf + `, pos, TRUE, lane, amount
		FROM @consumed WHERE recipient = $1 AND outcome = 1 AND settled = 0 AND pos > $2 AND pos < $3`)
)

// settleInherited ends a creditor's payouts of version 1 when the last of their sum is paid, or any of it is struck.
func (t *session) settleInherited(debt Debt) error {
	if t.archive == nil {
		return nil
	}
	var sum int64
	old := t.version1(t.archive.prefix)
	_, err := old.scan(selectVersion1Debt, []any{debt.Creditor[:]}, &sum)
	if err != nil || int64(debt.Position) >= sum || (debt.Kind == bridge.DebtPaid && int64(debt.Position+debt.Amount) < sum) {
		return err
	}
	values := debt.values()
	values[1], values[2] = PosOf(protocol.Ashgrove, 0), endOf(protocol.Ashgrove)
	return old.exec(insertInherited, values...)
}

// version1Settlements returns the payment that ended a parked payout of version 1 before a key, if any. A strike of a sum leaves
// the fate of each of its payouts unknown, and so does a change of the debts that version 1 did not index.
func (s *Snapshot) version1Settlements(payout Consumed, before Pos) (_ []settlement, isUnknown bool, _ error) {
	end := settlement{Place{Pos: before}, bridge.DebtPaid, payout.Amount, s}
	hasEnded, err := s.scan(selectVersion1End, []any{payout.Pos, before}, &end.Pos, &end.Tx, &end.Time)
	if err == nil {
		isUnknown, err = s.scan(selectVersion1Cut, []any{payout.Recipient[:], payout.Pos, end.Pos}, new(Pos))
	}
	tip := s.histories[protocol.Ashgrove].Tip()
	switch {
	case isUnknown || err != nil:
		return nil, true, err
	case hasEnded:
		return []settlement{end}, false, nil
	case before <= PosOf(protocol.Ashgrove, tip.Number+1):
		return nil, false, nil
	case tip.State == nil || tip.State.Inherited > 0 || tip.State.Owed != s.heir.Tips[protocol.Ashgrove].State.Inherited:
		return nil, true, nil
	}
	later, err := s.heir.settlementsOf(payout.Pos, before)
	if len(later) > 0 && later[0].kind != bridge.DebtPaid {
		return nil, true, err
	}
	return later, false, err
}
