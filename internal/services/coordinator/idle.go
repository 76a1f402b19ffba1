package coordinator

import (
	"context"
	"fmt"
	"time"

	"trestle.example/trestle/protocol"
)

const (
	// idleAfter is how long a ledger may go without a block before it is taken to make blocks only on demand. It is longer
	// than a missed slot on Ethereum.
	idleAfter = 30 * time.Second
	// slotIdleAfter takes its place while the Slot keeps signed work waiting. The other blocks that the Slot needs then follow at once.
	slotIdleAfter = 3 * time.Second
	// rivalIdleAfter takes its place for a standby whose rival leaves work undone. It outlasts one missed slot, and leaves room for P5.
	rivalIdleAfter = 25 * time.Second
	// emptyTxGas leaves room for a rollup's charge for data. Unused gas is not charged.
	emptyTxGas = 300_000
)

// wakeLedger covers a destination that makes no empty blocks. There, nothing would show that a pending batch has been
// lost or that the caps have refilled, and a lone transfer in its own outbox would never get its confirmations. So the
// relayer sends its batch again, or else a transaction that does nothing. A ledger that has merely stalled costs it one
// such transaction, because they all have the same nonce.
func (r *Relayer) wakeLedger(ctx context.Context, p planner, f forecast, now time.Time) error {
	if now.Sub(r.quietSince) < r.quietLimit(f, now) {
		return nil
	}
	r.quietSince, r.wokenAt = now, r.head.Hash
	if len(r.pending) > 0 && !r.simulateNext && r.arePendingSound(p, f) {
		r.sender.Rebroadcast(ctx, r.pending[0].Nonce, r.status.Contracts.Endpoint)
		return nil
	}
	r.abandon()
	needsBlock := false
	for lane, sent := range r.status.Outbox {
		needsBlock = needsBlock || len(p.stops[lane]) > 0 || r.status.Depth().FinalBlock(lane, r.head.Number) < sent.BlockNumber
	}
	// Signers wait for such a ledger too, before they sign a deposit.
	if r.options.Route.Direction == protocol.Deposits && protocol.LeadApplies(r.options.Route.Destination, r.status.Depth(), r.head.Number) {
		needsBlock = needsBlock || !r.source.status.Sent().Within(r.status.Consumed())
	}
	if !needsBlock || r.sender.Rebroadcast(ctx, *r.nonce, r.sender.Address()) {
		return nil
	}
	r.options.Log.Info("the ledger makes no blocks while transfers wait for one; sending an empty transaction")
	defer r.sender.Abandon() // A batch may replace it.
	if _, err := r.sender.Send(ctx, r.sender.Address(), nil, r.emptyGas()); err != nil {
		return fmt.Errorf("make the idle ledger produce a block: %w", err)
	}
	return nil
}

// quietLimit returns how long the destination may go without a block before this relayer makes it produce one.
// A standby leaves that to its rival for a little longer. But only a block can show that the rival has stopped.
func (r *Relayer) quietLimit(f forecast, now time.Time) time.Duration {
	isRationed := len(r.pending) == 0 && r.announced == r.head.Number && sum(r.signatures.signed()) > sum(f.cursors) && (!f.ration.allows(1) || r.awaitsTurn())
	switch watched := r.failover.watched; {
	case !r.failover.active && len(watched) > 0 && now.Sub(watched[0].since.time) >= r.failover.patience:
		return rivalIdleAfter
	case !r.failover.active:
		return idleAfter + r.failover.patience
	case !isRationed:
		return idleAfter
	case r.head.Parent == r.wokenAt:
		return 0
	default:
		return slotIdleAfter
	}
}

func (r *Relayer) emptyGas() uint64 {
	return min(emptyTxGas+r.gas.fixed.at(r.quietSince), r.options.Limits.MaxTxGas)
}
