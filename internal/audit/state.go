package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
)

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
	s.onBoth(l, func(l *lookups, side protocol.Side) {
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
	})
}

// onBoth reads both ledgers at the same time.
func (s *Snapshot) onBoth(l *lookups, read func(*lookups, protocol.Side)) {
	failures, _ := ethrpc.Each(l.ctx, s.contracts[protocol.Ashgrove].RPC, len(protocol.Sides), func(ctx context.Context, side int) (error, error) {
		own := &lookups{ctx: ctx}
		read(own, protocol.Side(side))
		return own.err, nil
	})
	l.err = cmp.Or(l.err, cmp.Or(failures...))
}

// address calls a view of one end that returns an address, at the audited block.
func (s *Snapshot) address(l *lookups, side protocol.Side, input []byte) common.Address {
	end := s.contracts[side]
	address, err := bridge.View(l.ctx, end.RPC, end.Bridge, s.Ledgers[side].Head.Hash, input, bridge.Endpoint.UnpackRemote)
	l.ok(side, err)
	return address
}
