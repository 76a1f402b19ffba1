package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

const (
	catchUpWithin = time.Minute
	askEvery      = 250 * time.Millisecond
)

// ErrUnsettled means that an inbox disagrees with entries that are not final on their source's nodes. Either the bridge has
// been robbed, or those nodes are on a branch that is being replaced.
var ErrUnsettled = errors.New("an inbox disagrees with entries that are not final yet")

// readNewest audits the newest blocks that are shown to be current.
//
// SECURITY: a node that lags during a reorg shows as many entries as the inbox has consumed, but in another order. So only
// an entry that is final on that node can accuse anyone.
func readNewest(ctx context.Context, contracts Contracts, fresh Freshness, full *Replay) (*Snapshot, error) {
	for side, end := range contracts {
		// SECURITY: if a node is ahead of the rest, either it lies or they are cut off. Their next block shows which.
		if group, ok := end.RPC.(ethrpc.Group); ok && len(group.Members()) > 1 && !ethrpc.QuestionOf(ctx).IsAwaited && !fresh[side].MayIdle() {
			if view, err := ethrpc.Agreed(ctx, group, fresh[side]); err == nil && view.IsOutrun {
				if err := ethrpc.AwaitNewBlock(ctx, group, fresh[side]); err != nil {
					return nil, fmt.Errorf("%s: %w", protocol.Side(side), err)
				}
			}
		}
	}
	for deadline := time.Now().Add(catchUpWithin); ; {
		began := time.Now()
		s, err := read(ctx, contracts, full, func() (*Snapshot, error) { return chooseCut(ctx, contracts, fresh) })
		if err == nil {
			return s, nil
		}
		if !errors.Is(err, ErrUnsettled) || time.Now().After(deadline) || !service.Sleep(ctx, max(askEvery, time.Since(began))) {
			return nil, err
		}
	}
}

// checkSettled fails if a lane leaves its source's history at an entry that is not final.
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
					"That is a theft, or nodes that lag during a reorg; if in doubt, pause", ErrUnsettled,
					source.Side.Other(), lane, result.Reached+1, final, source.Side, source.Head.Number)
			}
		}
	}
	return nil
}

// chooseCut picks the pair of blocks to audit. An inbox that is ahead of its source has been robbed, or else the source's
// node is behind. To tell the two apart, chooseCut waits until both nodes have moved past that time, and checks again.
func chooseCut(ctx context.Context, contracts Contracts, fresh Freshness) (*Snapshot, error) {
	first, err := readCurrent(ctx, contracts, fresh)
	if err != nil || !first.isAheadOf(first) {
		return first, err
	}

	// The inbox's ledger may stamp its blocks too early, so this machine's clock counts too. The source's may stamp them too late,
	// which would hide that its node lags. That does not matter while both ends are paused.
	now := time.Now
	if fresh[protocol.Ashgrove].Now != nil {
		now = fresh[protocol.Ashgrove].Now
	}
	began, ahead := now(), cmp.Or(max(fresh[protocol.Ashgrove].MaxAhead, fresh[protocol.Brindle].MaxAhead), ethrpc.DefaultMaxAhead)
	moment := max(first.Ledgers[protocol.Ashgrove].Head.Time, first.Ledgers[protocol.Brindle].Head.Time, uint64(began.Unix()))
	deadline := time.Now().Add(catchUpWithin + ahead)
	for {
		later, err := readCurrent(ctx, contracts, fresh)
		ashgrove, brindle := later.Ledgers[protocol.Ashgrove].Head, later.Ledgers[protocol.Brindle].Head
		reached := min(ashgrove.Time, brindle.Time)
		switch {
		case err != nil || !later.isAheadOf(later):
			return later, err
		case first.isAheadOf(later) && reached > moment && (later.isPaused() || reached > uint64(began.Add(ahead).Unix())):
			return later, nil
		case time.Now().After(deadline) || !service.Sleep(ctx, askEvery):
			return later, fmt.Errorf(
				"an inbox has consumed entries that its source's node does not show, and that node is not keeping up "+
					"(ashgrove is at block %d of %s, brindle at block %d of %s): use a node that is, or on a ledger that idles, keep sending transactions meanwhile",
				ashgrove.Number, clock(ashgrove.Time), brindle.Number, clock(brindle.Time))
		}
		needed := moment
		if !later.isPaused() {
			needed = max(moment, uint64(began.Add(ahead).Unix()))
		}
		for side, ledger := range later.Ledgers {
			if nudge := fresh[side].Nudge; nudge != nil && ledger.Head.Time <= needed && uint64(now().Unix()) > needed {
				nudge(ctx)
			}
		}
	}
}

// isPaused reports whether every end that is in service is paused.
func (s *Snapshot) isPaused() bool {
	for _, deployment := range s.deployments() {
		for _, ledger := range deployment.Ledgers {
			if ledger.inService() && !ledger.Status.Paused {
				return false
			}
		}
	}
	return true
}

// readCurrent reads the state through a view of each ledger, so that every later lookup comes from the same branch.
func readCurrent(ctx context.Context, contracts Contracts, fresh Freshness) (*Snapshot, error) {
	s, l := &Snapshot{contracts: contracts, isNewest: true}, &lookups{ctx: ctx}
	for _, side := range protocol.Sides {
		if view, err := ethrpc.Agreed(ctx, contracts[side].RPC, fresh[side]); l.ok(side, err) {
			s.contracts[side].RPC, s.Ledgers[side].Head = view, view.Block
		}
	}
	s.readState(l)
	return s, l.err
}

// readNamed reads the state at two given blocks.
func readNamed(ctx context.Context, contracts Contracts, upTo Heights) (*Snapshot, error) {
	s, l := &Snapshot{contracts: contracts, nodes: contracts}, &lookups{ctx: ctx}
	var views [len(protocol.Sides)]*ethrpc.View
	for _, side := range protocol.Sides {
		if group, ok := contracts[side].RPC.(ethrpc.Group); ok && len(group.Members()) > 1 {
			var err error
			if views[side], err = ethrpc.Agreed(ctx, group, ethrpc.Freshness{}); views[side] == nil { // Any age will do.
				l.ok(side, err)
				continue
			}
			s.contracts[side].RPC = views[side]
		}
		if header, err := s.contracts[side].RPC.HeaderByNumber(ctx, *upTo[side]); l.ok(side, err) {
			s.Ledgers[side].Head = header
		}
	}
	if s.readState(l); l.err == nil {
		for _, deployment := range s.deployments() {
			deployment.checkNotCutShort(l)
			for side, view := range views {
				if view != nil { // A replay must outlast the reorgs of later blocks.
					deployment.contracts[side].RPC = view.At(s.Ledgers[side].Head)
				}
			}
		}
	}
	return s, l.err
}

// ConfirmFaults fails if an inbox seems to be at fault at two named blocks, and the nodes are not shown to know enough to say so.
// A node that lags has only the blocks that make an honest delivery look forged.
func (s *Snapshot) ConfirmFaults(ctx context.Context, fresh Freshness) error {
	if s.isNewest || !slices.ContainsFunc(s.deployments(), func(d *Snapshot) bool { return !d.Reconciliation.InOrder() }) {
		return nil
	}
	present, err := readNewest(ctx, s.nodes, fresh, nil)
	if err != nil {
		return err
	}
	l := &lookups{ctx: ctx, err: s.checkCanonical(ctx, present.contracts)}
	for _, deployment := range s.deployments() {
		current := *deployment
		for side, end := range present.contracts {
			current.contracts[side].RPC = end.RPC
		}
		current.checkNotCutShort(l)
	}
	return l.err
}

// checkNotCutShort refuses blocks at which an inbox is ahead of its source only because the source's block is too early.
func (s *Snapshot) checkNotCutShort(l *lookups) {
	for _, side := range protocol.Sides {
		source, ledger := s.contracts[side], s.Ledgers[side]
		for lane, cursor := range s.Ledgers[side.Other()].Status.Cursors {
			if cursor.Count <= ledger.Status.Outbox[lane].Count {
				continue
			}
			head, err := source.RPC.Head(l.ctx)
			if !l.ok(side, err) || head.Hash == ledger.Head.Hash {
				break
			}
			now, err := source.Status(l.ctx, head.Hash)
			if !l.ok(side, err) || now.Outbox[lane].Count < cursor.Count {
				continue
			}
			reader := source.OutboxLane(lane)
			runs, err := bridge.Await(l.ctx, func() ([]bridge.Run, error) {
				return reader.Find(l.ctx, bridge.TallyOf(now.Outbox[lane]), cursor.Count)
			})
			if err == nil && runs[0].At(cursor.Count).Hash == cursor.Hash {
				err = fmt.Errorf("the range ends at block %d, and %s had by then consumed entries up to block %d: name a later block",
					ledger.Head.Number, side.Other(), runs[0].Block)
			}
			l.ok(side, err)
		}
	}
}

func clock(unix uint64) string { return time.Unix(int64(unix), 0).UTC().Format(time.RFC3339) }

// isAheadOf reports whether an inbox in s has accepted entries that the outboxes in sources do not have.
func (s *Snapshot) isAheadOf(sources *Snapshot) bool {
	for _, deployment := range s.deployments() {
		source := sources.find(deployment.contracts[protocol.Ashgrove].Bridge)
		for _, side := range protocol.Sides {
			for lane, cursor := range deployment.Ledgers[side].Status.Cursors {
				if source != nil && cursor.Count > source.Ledgers[side.Other()].Status.Outbox[lane].Count {
					return true
				}
			}
		}
	}
	return false
}

// find returns the deployment that has this Vault, or nil.
func (s *Snapshot) find(vault common.Address) *Snapshot {
	all := s.deployments()
	if i := slices.IndexFunc(all, func(d *Snapshot) bool { return d.contracts[protocol.Ashgrove].Bridge == vault }); i >= 0 {
		return all[i]
	}
	return nil
}

// readState reads the state of the deployment and, at the same blocks, of those that it shares the backing with. The
// supply and the dollars belong to whichever ends are in service, so P3 can only be judged of them all together.
func (s *Snapshot) readState(l *lookups) {
	for i := 0; l.err == nil && i <= len(s.Related); i++ {
		deployment := s.deployments()[i]
		deployment.readStatus(l)
		for _, ledger := range deployment.Ledgers {
			if l.err != nil || ledger.inService() {
				continue
			}
			end := ledger.predecessor
			if ledger.Status.InPhase() == bridge.Retired {
				end = ledger.Status.Successor
			}
			if related := s.relative(l, ledger.Side, end); s.find(related.contracts[protocol.Ashgrove].Bridge) == nil {
				s.Related = append(s.Related, related)
			}
		}
	}
}

// relative returns an unread snapshot, at the same blocks, of the deployment that has this end.
func (s *Snapshot) relative(l *lookups, side protocol.Side, end common.Address) *Snapshot {
	related := &Snapshot{contracts: s.contracts, Ledgers: s.Ledgers}
	related.contracts[side].Bridge = end
	related.contracts[side.Other()].Bridge = related.address(l, side, bridge.Endpoint.PackRemote())
	// The deployment file's blocks are not those of another deployment.
	related.contracts[protocol.Ashgrove].DeployedAt, related.contracts[protocol.Brindle].DeployedAt = 0, 0
	return related
}

func (s *Snapshot) readStatus(l *lookups) {
	for _, side := range protocol.Sides {
		ledger, other := &s.Ledgers[side], s.contracts[side.Other()].Bridge
		status, err := s.contracts[side].Status(l.ctx, ledger.Head.Hash)
		if err == nil {
			ledger.Finality, err = s.contracts[side].Finality(l.ctx, status, ledger.Head.Number)
		}
		if !l.ok(side, err) {
			return
		}
		ledger.Side, ledger.Status, ledger.predecessor = side, status, s.address(l, side, bridge.Endpoint.PackPredecessor())
		if remote := s.address(l, side, bridge.Endpoint.PackRemote()); remote != other {
			l.ok(side, fmt.Errorf("the two addresses are not one bridge: the other end of %s is %s, not %s", s.contracts[side].Bridge, remote, other))
		}
	}
}

// address calls a view of one end that returns an address, at the audited block.
func (s *Snapshot) address(l *lookups, side protocol.Side, input []byte) common.Address {
	end := s.contracts[side]
	address, err := bridge.View(l.ctx, end.RPC, end.Bridge, s.Ledgers[side].Head.Hash, input, bridge.Endpoint.UnpackRemote)
	l.ok(side, err)
	return address
}
