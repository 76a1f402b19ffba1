package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

const (
	// firstLookAhead is how long before a block's deliveries are due to be sent the rival's transactions are first counted.
	firstLookAhead = 4 * time.Second
	// settleFor is how long after that count the rival is still given credit for having sent new work before it.
	settleFor = time.Second
	// sendingTakes is how long a rival may take to get a batch into our nodes' mempools, apart from the way there.
	sendingTakes = 400 * time.Millisecond
	// leastSightings is in how many blocks in a row a rival must have shown in the mempool, before its absence means anything.
	leastSightings = 2
)

// lookout lets a standby replace a rival that has stopped before a slow ledger's block is lost. It counts the rival's transactions
// in the mempool twice before each block, and expects more of them once new work is due. journal/watching-the-mempool.md says why.
type lookout struct {
	rival common.Address
	// sightings is in how many blocks in a row the rival was seen in time. Each alarm doubles how many the next one needs,
	// so that a rival who is often late to show is left to the blocks to judge.
	sightings, needed int
	watch
}

// watch is the lookout's progress toward one block.
type watch struct {
	head common.Hash
	// nonce is the rival's first free one at countedAt, and planned how many entries it could have covered by then.
	nonce, planned   uint64
	countedAt, dueAt time.Time
	isOver           bool
}

// judge takes the rival's first free nonce once new work is overdue, and reports whether the rival has stopped.
func (l *lookout) judge(nonce uint64) bool {
	if l.isOver = true; nonce > l.nonce {
		l.sightings++
		return false
	}
	needed := max(l.needed, leastSightings)
	wasReliable := l.sightings >= needed
	if l.sightings = 0; wasReliable {
		l.needed = min(2*needed, probation)
	}
	return wasReliable
}

// lookOut takes how many entries this standby would have consumed by the next block, and returns the lookout's next read, if one is due.
func (r *Relayer) lookOut(ctx context.Context, planned uint64, now time.Time) read {
	l, head := &r.failover.lookout, r.head
	pool, hasPool := r.destination.RPC.(ethrpc.Mempool)
	// In a full block, the copies that a false alarm brings would take the room of releases.
	if !hasPool || head.IsFull() || r.status.HasSlot() || r.blockTime() < 3*sendAhead || r.blockTime() > maxTimedBlock || r.announced != head.Number {
		return nil
	}
	if l.head != head.Hash {
		if l.head != head.Parent { // After a reorg the rival replaces its orphans, which adds nothing to the count.
			l.sightings = 0
		}
		if l.watch = (watch{head: head.Hash}); l.sightings == 0 && r.delivered > 0 && r.lastDeliveryAt() == head.Number {
			return r.findRival(ctx)
		}
	}
	count := func(then func(nonce uint64)) read {
		rival := l.rival
		return func() func() error {
			nonce, err := pool.PendingNonce(ctx, rival)
			return func() error {
				if err == nil && l.head == head.Hash && r.announced == head.Number && !r.failover.active {
					then(nonce)
				}
				return err
			}
		}
	}
	switch opens := r.sendingOpens(now); {
	case l.isOver || l.rival == common.Address{} || now.Before(opens.Add(-firstLookAhead)):
	case l.countedAt.IsZero():
		return count(func(nonce uint64) { l.nonce, l.planned, l.countedAt = nonce, planned, r.lookoutJob.ended })
	case now.Sub(l.countedAt) <= settleFor:
		l.planned = planned
	case l.dueAt.IsZero():
		if !now.Before(opens) {
			l.dueAt, l.isOver = now.Add(sendingTakes+2*r.roundTrip()), planned <= l.planned
		}
	case !now.Before(l.dueAt):
		return count(func(nonce uint64) {
			if l.judge(nonce) {
				r.options.Log.Info("the other coordinator has sent nothing for the next block; taking over", "rival", l.rival)
				r.failover.takeOver(head.Number)
			}
		})
	}
	return nil
}

// findRival asks who made the head's last delivery in one of the lanes.
func (r *Relayer) findRival(ctx context.Context) read {
	f := forecastOf(r.status, 0)
	lane := slices.Index(f.served[:], r.head.Number)
	node, query := r.destination.RPC, r.destination.ChunkFilter([]common.Hash{bridge.DeliveredTopic}, lane, protocol.ChunkOf(f.cursors[lane]))
	query.BlockHash = new(r.head.Hash)
	return func() func() error {
		var receipt ethrpc.Receipt
		logs, err := node.Logs(ctx, query)
		if err == nil && len(logs) > 0 {
			receipt, err = node.Receipt(ctx, logs[len(logs)-1].TxHash)
		}
		return func() error {
			if r.failover.lookout.rival = receipt.From; receipt.From == r.sender.Address() {
				r.failover.lookout.rival = common.Address{}
			}
			return err
		}
	}
}
