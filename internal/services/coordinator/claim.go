package coordinator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// claimEvery is how many of the ledger's seconds pass between offers of a claim for one payout. One that waits only for
// the bucket has no claim before then, since the planner saves that up itself.
const claimEvery = 600

// blockage is a lane's last payout for which the caps had no room, or its first deposit for which the token had none.
type blockage struct {
	number           uint64
	since, offeredAt uint64
}

// claimRoom has the Vault keep room for a lane whose next payout does not fit. The Vault says whether the lane may claim.
// A standby claims too, though later, since its rival can do all that the caps allow and still leave a lane waiting for good.
func (r *Relayer) claimRoom(ctx context.Context, p planner, f forecast, now time.Time) error {
	if r.options.Route.Direction != protocol.Payouts || r.contest.reservation != nil {
		return nil
	}
	for lane := protocol.Lanes - 1; lane >= 0; lane-- {
		w, next, blocked := &p.windows[lane], f.cursors[lane]+1, &r.blocked[lane]
		isUnderWay := slices.ContainsFunc(r.pending, func(tx pendingTx) bool { return tx.ends[lane] != nil })
		if p.last(lane) <= f.cursors[lane] || isUnderWay || f.affords(w, lane) {
			continue
		}
		if blocked.number != next {
			*blocked = blockage{number: next, since: r.head.Time}
		}
		isUrgent := r.failover.active && w.entry(next).Amount > f.daily[lane]
		if r.head.Time < blocked.offeredAt+claimEvery || !isUrgent && r.head.Time < blocked.since+claimEvery {
			continue
		}
		last := p.stops[lane][len(p.stops[lane])-1]
		data := bridge.PackClaimRoom(lane, bridge.Attestation{Checkpoint: last.checkpoint, Signatures: last.signatures})
		claim, err := r.offer(ctx, data, now)
		if err != nil {
			return fmt.Errorf("claim room for lane %d: %w", lane, err)
		}
		if blocked.offeredAt = r.head.Time; claim != nil {
			r.options.Log.Info("claimed room under the caps for a lane's payouts", "tx", claim.Hash, "lane", lane, "through", last.count(lane))
			break
		}
	}
	return nil
}

// offer sends a call that has no batch to the end in service. It returns nil if the end would refuse it.
func (r *Relayer) offer(ctx context.Context, data []byte, now time.Time) (*pendingTx, error) {
	end := r.status.Contracts.Endpoint
	_, err := r.destination.RPC.Call(ctx, ethereum.CallMsg{To: &end, Data: data}, r.head.Hash)
	if ethrpc.IsRevert(err) {
		return nil, nil
	}
	claim := &pendingTx{at: moment{now, r.announced}, isClaim: true}
	if err == nil {
		claim.Sent, err = r.sender.Send(ctx, end, data, r.emptyGas())
	}
	if err != nil {
		return nil, err
	}
	r.contest.reservation = claim
	return claim, nil
}

// isClaiming reports whether a claim is in flight. A batch behind it could find that its room has gone.
func (r *Relayer) isClaiming() bool {
	return r.contest.reservation != nil && r.contest.reservation.isClaim
}
