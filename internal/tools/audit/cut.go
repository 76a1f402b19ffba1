package audit

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

// This file chooses the two blocks of an audit. Any pair at which each inbox follows its source will do, so a sound bridge
// is audited at once. Where an inbox does not, that is a theft only if the source's block is late enough to have the entry.

const (
	// maxSkew is by how much a ledger's timestamps may be ahead of the true time.
	maxSkew = ethrpc.DefaultMaxAhead
	// settleWithin is how long an audit waits for a source whose block is not late enough.
	settleWithin = time.Minute + maxSkew
	askEvery     = 250 * time.Millisecond
)

// ErrUnsettled means that an inbox disagrees with its source, whose block is too early to show who is right. Either the bridge
// has been robbed, or the source's nodes lag.
var ErrUnsettled = errors.New("an inbox disagrees with its source, which is a theft or nodes that lag")

// readNewest audits the newest blocks that most nodes have.
func readNewest(ctx context.Context, contracts Contracts, fresh Freshness, full *Replay) (*Snapshot, error) {
	var first *sighting
	cut := func() (*Snapshot, error) {
		s, err := readAt(ctx, contracts, func(ctx context.Context, side protocol.Side, nodes *ethrpc.Quorum) (ethrpc.Header, error) {
			return fresh[side].Head(ctx, nodes)
		})
		if s.isNewest = true; err != nil || !s.isAheadOf(s) {
			return s, err
		}
		if first == nil || !first.isAheadOf(s) {
			first = &sighting{s, fresh[protocol.Ashgrove].Time()}
		}
		return s, first.checkOutlasted(ctx, s)
	}
	for deadline := time.Now().Add(settleWithin); ; {
		began := time.Now()
		s, err := read(ctx, contracts, full, cut)
		if !errors.Is(err, ErrUnsettled) || time.Now().After(deadline) || !service.Sleep(ctx, max(askEvery, time.Since(began))) {
			return s, err
		}
	}
}

// sighting is the first snapshot in which an inbox had more entries than its source has now.
type sighting struct {
	*Snapshot
	at time.Time
}

// checkOutlasted fails unless each source that still lacks such entries is at a block that was made after their delivery.
//
// SECURITY: the two ledgers' clocks may differ, so that block must be stamped maxSkew after the sighting. While both ends are
// paused no true entry is under way, and the delivery's own timestamp is enough.
func (first *sighting) checkOutlasted(ctx context.Context, now *Snapshot) error {
	for excess := range first.excessOver(now) {
		source, inbox := now.Ledgers[excess.inbox.Other()], first.Ledgers[excess.inbox]
		needed := max(inbox.Head.Time, uint64(first.at.Add(maxSkew).Unix()))
		if now.isPaused() {
			delivery, err := now.contracts[excess.inbox].RPC.HeaderByNumber(ctx, min(excess.cursor.BlockNumber, now.Ledgers[excess.inbox].Head.Number))
			if err != nil {
				return fmt.Errorf("%s: %w", excess.inbox, err)
			}
			needed = delivery.Time
		}
		if source.Head.Time <= needed {
			return fmt.Errorf("%w: %s has consumed entries that %s does not have up to block %d of %s, and only a block after %s can tell. "+
				"If in doubt, pause both ends. If the nodes are not keeping up, use others", ErrUnsettled,
				excess.inbox, source.Side, source.Head.Number, clock(source.Head.Time), clock(needed))
		}
	}
	return nil
}

// excess is a lane of an inbox that has consumed more entries than its source has.
type excess struct {
	inbox  protocol.Side
	lane   int
	cursor bindings.Tally
}

// excessOver yields the lanes in s that are ahead of their outboxes in sources.
func (s *Snapshot) excessOver(sources *Snapshot) iter.Seq[excess] {
	return func(yield func(excess) bool) {
		for _, side := range protocol.Sides {
			for lane, cursor := range s.Ledgers[side].Status.Cursors {
				if cursor.Count > sources.Ledgers[side.Other()].Status.Outbox[lane].Count && !yield(excess{side, lane, cursor}) {
					return
				}
			}
		}
	}
}

func (s *Snapshot) isAheadOf(sources *Snapshot) bool {
	return len(slices.Collect(s.excessOver(sources))) > 0
}

// isPaused reports whether every end that is in service is paused.
func (s *Snapshot) isPaused() bool {
	return !slices.ContainsFunc(s.Ledgers[:], func(ledger LedgerState) bool { return !ledger.isWaiting() && !ledger.Status.Paused })
}

// checkSettled fails if a lane leaves its source's history at an entry that is not final.
//
// SECURITY: a node that lags during a reorg shows as many entries as the inbox has consumed, but in another order. So only
// an entry that is final on that node can accuse anyone.
func (s *Snapshot) checkSettled() error {
	for _, direction := range protocol.Directions {
		source := &s.Ledgers[direction.Source()]
		for lane, result := range s.Reconciliation.Inbox(direction.Destination()).Lanes {
			if result.Sound() || result.Reached >= min(result.Found.Count, source.Status.Outbox[lane].Count) {
				continue
			}
			block := s.lanes[source.Side][lane].Prefix(result.Reached + 1).BlockNumber
			if final := source.Finality.FinalAt(lane, block); final > source.Head.Number {
				return fmt.Errorf("%w: %s has consumed something else for entry %d/%d, which is final at block %d of %s, whose nodes are at %d. "+
					"If in doubt, pause", ErrUnsettled, source.Side.Other(), lane, result.Reached+1, final, source.Side, source.Head.Number)
			}
		}
	}
	return nil
}

// readAt reads the state at one block of each ledger.
func readAt(
	ctx context.Context, contracts Contracts, choose func(context.Context, protocol.Side, *ethrpc.Quorum) (ethrpc.Header, error),
) (*Snapshot, error) {
	s := &Snapshot{contracts: contracts, nodes: contracts}
	readOne := func(ctx context.Context, side protocol.Side) error {
		nodes := contracts.quorum(side)
		block, err := choose(ctx, side, nodes)
		if err != nil {
			return err
		}
		// Only nodes that hold the block may vote, and one URL may stand for several.
		if s.Ledgers[side] = (LedgerState{Side: side, Head: block}); nodes.Size() > 1 || nodes.IsOneURL() {
			s.contracts[side].RPC = nodes.Linked(block)
		}
		return s.readState(ctx, side)
	}
	failures, _ := ethrpc.Each(ctx, contracts[protocol.Ashgrove].RPC, len(protocol.Sides), func(ctx context.Context, side int) (error, error) {
		return readOne(ctx, protocol.Side(side)), nil
	})
	for side, err := range failures {
		if err != nil {
			return s, fmt.Errorf("%s: %w", protocol.Side(side), err)
		}
	}
	return s, nil
}

// readNamed reads the state at two given blocks.
func readNamed(ctx context.Context, contracts Contracts, upTo Heights) (*Snapshot, error) {
	s, err := readAt(ctx, contracts, func(ctx context.Context, side protocol.Side, nodes *ethrpc.Quorum) (ethrpc.Header, error) {
		return nodes.HeaderByNumber(ctx, *upTo[side])
	})
	if err != nil {
		return s, err
	}
	return s, s.checkNotCutShort(ctx, contracts)
}

// ConfirmFaults fails if an inbox seems to be at fault at two named blocks, and the nodes' newest blocks do not bear that out.
// A node that lags has only the blocks that make an honest delivery look forged.
func (s *Snapshot) ConfirmFaults(ctx context.Context, fresh Freshness) error {
	if s.isNewest || s.Reconciliation.InOrder() {
		return nil
	}
	present, err := readNewest(ctx, s.nodes, fresh, nil)
	if err == nil {
		err = s.checkCanonical(ctx, present.contracts)
	}
	if err == nil {
		err = s.checkNotCutShort(ctx, present.contracts)
	}
	return err
}

// checkNotCutShort refuses blocks at which an inbox is ahead of its source only because the source's block is too early.
func (s *Snapshot) checkNotCutShort(ctx context.Context, later Contracts) error {
	l := &lookups{ctx: ctx}
	for excess := range s.excessOver(s) {
		side, cursor := excess.inbox.Other(), excess.cursor
		source, ledger := later[side], s.Ledgers[side]
		head, err := source.RPC.Head(ctx)
		if !l.ok(side, err) || head.Hash == ledger.Head.Hash {
			continue
		}
		now, err := source.Status(ctx, head.Hash)
		if !l.ok(side, err) || now.Outbox[excess.lane].Count < cursor.Count {
			continue
		}
		reader := source.OutboxLane(excess.lane)
		runs, err := bridge.Await(ctx, func() ([]bridge.Run, error) {
			return reader.Find(ctx, bridge.TallyOf(now.Outbox[excess.lane]), cursor.Count)
		})
		if err == nil && runs[0].At(cursor.Count).Hash == cursor.Hash {
			err = fmt.Errorf("the range ends at block %d, and %s had by then consumed entries up to block %d: name a later block",
				ledger.Head.Number, excess.inbox, runs[0].Block)
		}
		l.ok(side, err)
	}
	return l.err
}

func clock(unix uint64) string { return time.Unix(int64(unix), 0).UTC().Format(time.RFC3339) }
