package index

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/protocol"
)

// ErrLacksVersion1 means that the answer may have transfers of the bridge that was taken over, which the index does not have yet.
var ErrLacksVersion1 = errors.New("it has yet to read all transfers of the bridge that this one took over")

// LacksVersion1 reports whether RestoreVersion1 has work left.
func (s *Store) LacksVersion1() bool {
	_, isTakeover := s.route.TakenOver()
	return isTakeover && !s.archive.Load().isWhole()
}

// RestoreVersion1 reads the old bridge's logs up to their newest final block, unless the database has all of its transfers. It keeps
// its progress, and readers see the result once the old bridge is closed and drained, and the logs add up to its state.
func (s *Store) RestoreVersion1(ctx context.Context, nodes [2]*ethrpc.Quorum) error {
	s.restoring.Lock()
	defer s.restoring.Unlock()
	if !s.LacksVersion1() {
		return nil
	}
	var read archive
	for _, side := range protocol.Sides {
		r := restorer{store: s, side: side, heir: bridge.Bridge{RPC: nodes[side], End: s.route.End(side)}}
		end, err := r.catchUp(ctx)
		if errors.Is(err, ErrBadLogs) { // The gap may be in any earlier page.
			err = errors.Join(err, s.write(ctx, func(t *session) error { return t.restored().clearVersion1(side) }))
		}
		if err != nil {
			return fmt.Errorf("read version 1's logs on %s: %w", side, err)
		}
		if end != nil {
			read.histories[side] = History{end}
		}
	}
	if !read.isWhole() {
		return nil
	}
	return s.publishVersion1(ctx, read.histories)
}

var selectInheritedDebt = prepare("SELECT pos FROM @owing WHERE pos > $1 AND own < amount ORDER BY pos LIMIT 1")

// publishVersion1 completes the restored tables. If the Escrow's payments of old debts were indexed without them, that is done again.
func (s *Store) publishVersion1(ctx context.Context, ends [2]History) error {
	s.committing.Lock()
	defer s.committing.Unlock()
	err := s.write(ctx, func(t *session) error {
		hasPaid, err := t.scan(selectInheritedDebt, []any{0}, new(Pos))
		if hasPaid {
			err = t.empty()
		}
		for side, end := range ends {
			if err == nil {
				err = t.restored().addSummaries(Batch{Side: protocol.Side(side), Summaries: end}, end)
			}
		}
		return err
	})
	return errors.Join(err, s.reload(ctx))
}

// restorer reads the logs of one old end.
type restorer struct {
	store *Store
	side  protocol.Side
	heir  bridge.Bridge
	saved string // the progress, as the database has it
	restoreProgress
}

type restoreProgress struct {
	Next   uint64 // the first block that has not been read
	Totals version1.Totals
	// HasRetired means that the end's handover has been read, after which it logs nothing.
	HasRetired bool
}

// catchUp returns the summary of the last block that it has read, or nil if the end has changed since that block.
func (r *restorer) catchUp(ctx context.Context) (*Summary, error) {
	head, err := r.heir.RPC.Head(ctx)
	if err != nil {
		return nil, err
	}
	status, err := version1.ReadStatus(ctx, r.heir, head.Hash)
	if err != nil {
		return nil, err
	}
	rule, err := r.heir.Finality(ctx, status.Status, head.Number)
	state := &State{Status: status.Status, TagLag: rule.TagLag}
	if err == nil && r.side == protocol.Ashgrove {
		state.Owed, state.Inherited, err = version1.Debts(ctx, r.heir, head.Hash)
	}
	if err := cmp.Or(err, r.load(ctx)); err != nil {
		return nil, err
	}
	if err := r.readUpTo(ctx, rule.FinalBlock(protocol.Lanes-1, head.Number)); err != nil {
		return nil, err
	}
	if r.Totals != status.Totals(state.Owed, state.Inherited) {
		if r.HasRetired || r.lacksEntries(status) {
			return nil, ErrBadLogs
		}
		return nil, nil
	}
	last, err := r.heir.RPC.HeaderByNumber(ctx, r.Next-1)
	totals := bridge.Totals{Outbox: r.Totals.Outbox, Inbox: r.Totals.Inbox, Epoch: r.Totals.Epoch}
	return &Summary{Number: last.Number, Hash: last.Hash, Time: last.Time, Totals: totals, State: state}, err
}

// lacksEntries reports whether a lane that last changed in the blocks read has not added up, as with a node that has dropped old logs.
func (r *restorer) lacksEntries(status version1.Status) bool {
	for lane, sent := range status.Outbox {
		if cursor := status.Cursors[lane]; (sent.BlockNumber < r.Next && sent.Hash != r.Totals.Outbox[lane].Hash) ||
			(max(cursor.BlockNumber, status.RepairedAt) < r.Next && cursor.Hash != r.Totals.Inbox[lane].Hash) {
			return true
		}
	}
	return false
}

func (r *restorer) load(ctx context.Context) error {
	err := r.store.write(ctx, func(t *session) error {
		if _, err := t.tx.ExecContext(t.ctx, t.pool.adapt(restoredSchema)); err != nil {
			return err
		}
		_, err := t.restored().scan(selectSetting, []any{r.side.String()}, &r.saved)
		return errors.Join(err, t.identifyRows())
	})
	if err != nil || r.saved == "" {
		old, _ := r.store.route.Deployment.TakenOver()
		r.restoreProgress = restoreProgress{Next: r.heir.Version1At, Totals: version1.OpeningTotals(old, r.side)}
		return err
	}
	return json.Unmarshal([]byte(r.saved), &r.restoreProgress)
}

func (r *restorer) readUpTo(ctx context.Context, last uint64) error {
	if r.HasRetired {
		return nil
	}
	for page, err := range ethrpc.Pages(ctx, r.heir.RPC, version1.HistoryFilter(r.heir.Version1), r.Next, last) {
		if err == nil {
			err = r.add(ctx, page)
		}
		if err != nil || r.HasRetired {
			return err
		}
	}
	return nil
}

func (r *restorer) add(ctx context.Context, page ethrpc.Page) (err error) {
	var header ethrpc.Header
	for i := range page.Logs {
		log := &page.Logs[i]
		if log.BlockTimestamp == 0 && log.BlockHash != header.Hash { // Some nodes leave it out.
			if header, err = r.heir.RPC.HeaderByHash(ctx, log.BlockHash); err != nil {
				return err
			}
		}
		if log.BlockTimestamp = cmp.Or(log.BlockTimestamp, header.Time); hasTopic(*log, version1.HandedOverTopic) {
			r.HasRetired, page.To = true, log.BlockNumber
		}
	}
	events, err := r.Totals.Add(page.Logs)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadLogs, err)
	}
	r.Next = page.To + 1
	before := r.saved
	text, _ := json.Marshal(r.restoreProgress) // This type always encodes.
	r.saved = string(text)
	return r.store.write(ctx, func(t *session) error {
		old, found := t.restored(), ""
		if _, err := old.scan(selectSetting, []any{r.side.String()}, &found); err != nil || found != before {
			return cmp.Or(err, errMoved)
		}
		return errors.Join(old.addVersion1Events(r.side, events), old.exec(upsertSetting, r.side.String(), r.saved))
	})
}
