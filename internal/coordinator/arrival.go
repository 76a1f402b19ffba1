package coordinator

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
)

// lookFirstFor is how long a relayer that was away waits for the newest block's state, before it plans on an older one's.
const lookFirstFor = time.Second

// wasAway reports whether the relayer has just started, or has missed so much before a head that another may have taken over.
func (r *Relayer) wasAway(head ethrpc.Header) bool {
	return head.Number > r.head.Number+1 && head.Time > r.head.Time+uint64(maxTimedBlock/time.Second)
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
