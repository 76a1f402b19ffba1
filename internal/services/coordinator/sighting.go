package coordinator

import (
	"context"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
)

// sighting is a head that has been read, and not yet adopted.
type sighting struct {
	hash common.Hash
	// at is when it was first asked for, and queued how many entries the source had then.
	at     time.Time
	queued uint64
	// tips is what is believed of them. It is empty unless the head is a block of the Vault's that counts as full.
	tips     ethrpc.Tips
	rereadAt time.Time
}

// awaitsTips takes a reading of a new head, and reports whether to read it again before adopting it. A full block is judged
// once, by its own tips, so it waits until most nodes confirm them, for as long as batches can still reach the next block.
//
// SECURITY: by then a node that is alone in being current looks like a liar. Ignoring it would lose the block to a crowd, and
// believing it could cost max_fee_gwei, so it is believed up to a share of that.
func (r *Relayer) awaitsTips(head ethrpc.Header, tips ethrpc.Tips) bool {
	s := &r.sighting
	isRereading := s.hash == head.Hash
	if !isRereading {
		*s = sighting{hash: head.Hash, at: r.destinationJob.started, queued: r.source.status.Sent().Total()}
	}
	switch {
	case tips.IsUnconfirmed:
		limit := new(big.Int).SetUint64(r.options.Limits.MaxFeeGwei)
		if limit.Mul(limit, big.NewInt(params.GWei/txmgr.LoneShare)); !isRereading || limit.Cmp(tips.Vouched) < 0 {
			limit = tips.Vouched
		}
		if tips = atMost(tips, limit); s.tips.Median() == nil || tips.Median().Cmp(s.tips.Median()) > 0 {
			s.tips = tips
		}
	case tips.Median() != nil || !isRereading:
		s.tips = tips
		return false
	}
	s.rereadAt = r.destinationJob.ended.Add(retryAfter)
	due := r.tipsDue(head)
	if isRereading {
		due = due.Add(-r.destinationJob.took)
	}
	// After any other head, the next block may come at any time. Nor can a liar shorten the wait by inventing one.
	isOnSchedule := head.Parent == r.head.Hash && head.Time >= r.head.Time+uint64(r.blockTime()/time.Second)
	return isOnSchedule && s.rereadAt.Before(due)
}

// tipsDue returns when a new head must be adopted: a quarter of a block before the next, and up to half from afar.
func (r *Relayer) tipsDue(head ethrpc.Header) time.Time {
	blockTime := min(r.blockTime(), maxTimedBlock)
	return time.Unix(int64(r.clock.local(head).Time), 0).Add(blockTime/4*3 - min(6*r.roundTrip(), blockTime/4))
}

func atMost(tips ethrpc.Tips, limit *big.Int) ethrpc.Tips {
	for i, paid := range tips.Deciles {
		if paid.Cmp(limit) > 0 {
			tips.Deciles[i] = limit
		}
	}
	return tips
}

// medianTip returns the head's, or nil if no node gives it. Only that of a block which counts as full has been read already.
func (r *Relayer) medianTip(ctx context.Context) *big.Int {
	if r.crowd.median != nil {
		return r.crowd.median
	}
	if tips, err := r.destination.RPC.Tips(ctx, r.head.Number); err == nil {
		return tips.Vouched
	}
	return nil
}
