package onward

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// terms say, at one block, which onward transfers a second route's Vault takes, and for what fee.
type terms struct {
	minimum   *big.Int
	feesGwei  [protocol.Lanes]uint64
	limits    protocol.LaneLimits
	isDeadEnd func(context.Context, common.Address) (bool, error)
}

func readTerms(ctx context.Context, first bridge.Bridge, at common.Hash, chainID uint64) (*terms, error) {
	var t terms
	var vault common.Address
	inbox, err := first.RouteTo(ctx, at, chainID)
	if err == nil {
		vault, err = bridge.View(ctx, first.RPC, inbox, at, bridge.Inbox.PackEndpoint(), bridge.Inbox.UnpackEndpoint)
	}
	tasks := []ethrpc.Task{func(ctx context.Context) error {
		read, err := bridge.View(ctx, first.RPC, vault, at, bridge.Endpoint.PackTerms(), bridge.Endpoint.UnpackTerms)
		t.minimum, t.feesGwei = read.Minimum, read.FeesGwei
		return err
	}}
	for lane := range uint8(protocol.Lanes) {
		tasks = append(tasks, func(ctx context.Context) error {
			limit, err := bridge.View(ctx, first.RPC, vault, at, bridge.Endpoint.PackLaneLimit(lane), bridge.Endpoint.UnpackLaneLimit)
			if err == nil {
				t.limits[lane] = protocol.Amount(limit.Uint64())
			}
			return err
		})
	}
	if err == nil {
		err = first.RPC.Parallel(ctx, tasks...)
	}
	if err != nil {
		return nil, fmt.Errorf("read the terms of the route to chain %d: %w", chainID, err)
	}

	deadEnds := map[common.Address]bool{}
	t.isDeadEnd = func(ctx context.Context, recipient common.Address) (is bool, err error) {
		if is, isKnown := deadEnds[recipient]; isKnown {
			return is, nil
		}
		if is, err = bridge.View(ctx, first.RPC, vault, at, bridge.Endpoint.PackIsDeadEnd(recipient), bridge.Endpoint.UnpackIsDeadEnd); err == nil {
			deadEnds[recipient] = is
		}
		return is, err
	}
	return &t, nil
}

// largeEnough returns those of a parcel's waiting transfers that reach the minimum.
func (t *terms) largeEnough(p *parcel) (transfers []protocol.OnwardTransfer) {
	for _, bit := range setBits(p.waiting) {
		if transfer := p.Transfers[bit]; new(big.Int).SetUint64(uint64(transfer.Amount)).Cmp(t.minimum) >= 0 {
			transfers = append(transfers, transfer)
		}
	}
	return transfers
}

// fees returns the most wei that a parcel costs, and that any one of its transfers does. They leave out the wei that repairs have added.
func (t *terms) fees(p *parcel) (sum, highest *big.Int) {
	sum = new(big.Int)
	var most uint64
	for _, transfer := range t.largeEnough(p) {
		fee := t.feesGwei[t.limits.LaneOf(transfer.Amount)]
		sum, most = sum.Add(sum, bridge.FeeInWei(fee, 0)), max(most, fee)
	}
	return sum, bridge.FeeInWei(most, 0)
}

// takesAny reports whether the Vault would take anything that waits of a parcel.
func (t *terms) takesAny(ctx context.Context, p *parcel) (bool, error) {
	for _, transfer := range t.largeEnough(p) {
		if isDeadEnd, err := t.isDeadEnd(ctx, transfer.Recipient); err != nil || !isDeadEnd {
			return err == nil, err
		}
	}
	return false, nil
}
