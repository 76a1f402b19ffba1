package audit

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

const (
	catchUpWithin = time.Minute
	askEvery      = 250 * time.Millisecond
)

// chooseCut picks the pair of blocks to audit. An inbox that is ahead of its source has been robbed, or else the source's
// node is behind. To tell the two apart, chooseCut waits until both nodes have moved past that time, and checks again.
func chooseCut(ctx context.Context, contracts Contracts, upTo Heights) (*Snapshot, error) {
	first, err := readHeads(ctx, contracts, upTo)
	if err != nil || upTo != (Heights{}) || !first.isAheadOf(first) {
		return first, err
	}

	moment := max(first.Ledgers[protocol.Ashgrove].Head.Time, first.Ledgers[protocol.Brindle].Head.Time)
	deadline := time.Now().Add(catchUpWithin)
	for {
		later, err := readHeads(ctx, contracts, upTo)
		ashgrove, brindle := later.Ledgers[protocol.Ashgrove].Head, later.Ledgers[protocol.Brindle].Head
		switch {
		case err != nil || !later.isAheadOf(later):
			return later, err
		case first.isAheadOf(later) && min(ashgrove.Time, brindle.Time) > moment:
			return later, nil
		case time.Now().After(deadline) || !service.Sleep(ctx, askEvery):
			return nil, fmt.Errorf(
				"an inbox has consumed entries that its source's node does not show, and that node is not keeping up "+
					"(ashgrove is at block %d of %s, brindle at block %d of %s): use a node that is, or name the blocks to audit",
				ashgrove.Number, clock(ashgrove.Time), brindle.Number, clock(brindle.Time))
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

// readHeads reads the state of the deployment and, at the same blocks, of those that it shares the backing with. The
// supply and the dollars belong to whichever ends are in service, so P3 can only be judged of them all together.
func readHeads(ctx context.Context, contracts Contracts, upTo Heights) (*Snapshot, error) {
	s, l := &Snapshot{contracts: contracts}, &lookups{ctx: ctx}
	for _, side := range protocol.Sides {
		var err error
		if ledger := &s.Ledgers[side]; upTo[side] == nil {
			ledger.Head, err = contracts[side].RPC.Head(ctx)
		} else {
			ledger.Head, err = contracts[side].RPC.HeaderByNumber(ctx, *upTo[side])
		}
		l.ok(side, err)
	}

	for i := 0; l.err == nil && i <= len(s.Related); i++ {
		deployment := s.deployments()[i]
		deployment.readStatus(l)
		for side, ledger := range deployment.Ledgers {
			if l.err != nil || ledger.inService() {
				continue
			}
			related := &Snapshot{contracts: contracts, Ledgers: s.Ledgers}
			related.contracts[side].Bridge = ledger.predecessor
			if ledger.Status.InPhase() == bridge.Retired {
				related.contracts[side].Bridge = ledger.Status.Successor
			}
			related.contracts[ledger.Side.Other()].Bridge = related.address(l, ledger.Side, bridge.Endpoint.PackRemote())
			// The deployment file's blocks are not those of another deployment.
			related.contracts[protocol.Ashgrove].DeployedAt, related.contracts[protocol.Brindle].DeployedAt = 0, 0
			if s.find(related.contracts[protocol.Ashgrove].Bridge) == nil {
				s.Related = append(s.Related, related)
			}
		}
	}
	return s, l.err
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
