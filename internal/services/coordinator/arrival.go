package coordinator

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

const (
	// lookFirstFor is how long a relayer that was away waits for the newest block's state, before it plans on an older one's.
	lookFirstFor = time.Second
	// unwatchedHeads is how many heads may have passed over work before a relayer that was away had watched it for long.
	unwatchedHeads = 2
	// signedWithin is how long an entry may take from finality to a quorum, by two ledgers' timestamps in whole seconds.
	signedWithin = 2 * time.Second
)

// wasAway reports whether the relayer has just started, or has missed so much before a head that another may have taken over.
func (r *Relayer) wasAway(head ethrpc.Header) bool {
	return head.Number > r.head.Number+1 && head.Time > r.head.Time+uint64(maxTimedBlock/time.Second)
}

// awaitsLanes reports whether a relayer has just started, and is still reading a lane's signed entries. A batch that is planned
// without them could take the start of the Vault's block from a transfer that needs it.
func (r *Relayer) awaitsLanes(now time.Time) bool {
	for lane, signed := range r.signatures.signed() {
		if w := &r.source.windows[lane]; len(w.entries) == 0 && signed > w.cursor.Count && r.source.laneJobs[lane].done != nil {
			return !r.status.HasSlot() && now.Sub(r.startedAt) < 2*lookFirstFor
		}
	}
	return false
}

// hindsight is the state before the first block that a relayer sees after it was away.
type hindsight struct {
	consumed, nonce uint64
	isKnown         bool
}

// task returns the request that fills in the state. It never fails, since without it two coordinators only collide.
func (h *hindsight) task(contract bridge.Bridge, account common.Address, parent common.Hash) ethrpc.Task {
	return func(ctx context.Context) error {
		h.isKnown = nil == contract.RPC.Parallel(ctx, func(ctx context.Context) error {
			status, err := contract.Status(ctx, parent)
			h.consumed = status.Consumed().Total()
			return err
		}, func(ctx context.Context) (err error) {
			h.nonce, err = contract.RPC.Nonce(ctx, account, parent)
			return err
		})
		return nil
	}
}

// deliveredByOthers takes the state after that block, and returns the entries that it consumed if it had nothing of ours.
func (h *hindsight) deliveredByOthers(consumed, nonce uint64) uint64 {
	if !h.isKnown || nonce != h.nonce {
		return 0
	}
	return consumed - min(h.consumed, consumed)
}

// firstLook judges the head of a rival that this coordinator found at work, while it has no deadlines to go by.
type firstLook struct {
	// credit is how many signed entries it leaves to that rival, or zero for any number.
	credit uint64
	// unwatched counts down the heads whose leftovers are dated, and leftFor is how long the oldest had been signed by the head.
	unwatched int
	isDated   [protocol.Lanes]bool
	leftFor   time.Duration
}

func (l *firstLook) date(lane int, signedFor time.Duration) {
	l.isDated[lane], l.leftFor = true, max(l.leftFor, signedFor)
}

// dateOldest asks the source when the oldest entries of a standby's plan became final. The standby's own deadlines run
// from when it first saw them, so just after it was away, they could let a rival cost those entries a second block.
// P5 has room for that only where blocks are quick.
func (r *Relayer) dateOldest(ctx context.Context, planned counts) read {
	if r.failover.unwatched == 0 || r.blockTime() <= secondThoughts {
		return nil
	}
	for lane, reach := range planned {
		w := &r.source.windows[lane]
		if reach == w.cursor.Count || r.failover.isDated[lane] {
			continue
		}
		// Under a finality tag that is too early, which costs only a race.
		source, head, finalAt := r.source.RPC, r.head, w.entries[0].block+r.source.status.Depth().Current[lane]-1
		return func() func() error {
			final, err := source.HeaderByNumber(ctx, finalAt)
			return func() error {
				if err == nil && r.head.Hash == head.Hash {
					r.failover.date(lane, time.Duration(head.Time-min(final.Time, head.Time))*time.Second-signedWithin)
				}
				return err
			}
		}
	}
	return nil
}
