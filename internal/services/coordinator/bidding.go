package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"trestle.example/trestle/internal/chain/txmgr"
)

const (
	// shrinkAfter is how many fee bumps in a row may fail before the batches are taken to be too large for the blocks.
	shrinkAfter = 4
	// lastingShortage is how many short blocks must come before a full one, for a rival that lags to be given the next.
	lastingShortage = 2
)

// leftOut is the last batch that tryAnotherSize has replaced.
type leftOut struct {
	nonce uint64
	bytes int
}

// weighRivals follows a head that lacks the pending batch next, and may give way to a rival. Our batches in that head
// carried some entries, and others delivered some. It reports whether those were a good part of the work.
func (r *Relayer) weighRivals(next pendingTx, carried, byOthers uint64, now time.Time) bool {
	// However small a share of the traffic that is, nobody can do much better than to fill a block with deliveries.
	wasFilled := r.head.Gas > 0 && byOthers*r.usedPerEntry >= r.head.Gas/4*3
	hadRivals := !r.status.HasSlot() && byOthers >= smallBatch && (wasFilled || 2*byOthers >= max(slices.Min(r.arrivals[:]), next.size()))
	if r.delivered > 0 && next.at.missedBy(r.clock.local(r.head), now, inclusionGrace) {
		r.failover.yield(r.head.Number)
		if r.crowd.median != nil && r.sender.CameFirst(r.crowd.median) && carried <= r.delivered { // Copies would hide the room.
			r.crowd.measure(r.head, r.delivered, r.areBlocksTooSmall())
		}
		// Nothing in a block tells a stranger who wastes its space from a twin who has too little. So a rival that lags
		// in a full block is outbid, until we have come first and not kept pace either.
		traffic := slices.Min(r.arrivals[:])
		mayDoBetter := r.crowd.median != nil && r.delivered < traffic && r.flightLimit() >= traffic && !r.areBlocksTooSmall()
		if mayDoBetter {
			hadRivals = hadRivals && r.sender.Tip(next.Nonce).Cmp(r.crowd.median) > 0
		} else if byOthers > 0 && r.isOutbiddingFutile() {
			hadRivals, r.failover.waryUntil = true, 0 // Two that are both wary would replace each other's batches without end.
		}
		// Replacing our batches would put them ahead of the rival's, which would then do the same.
		// But a few full blocks are no reason to leave the next to a rival that does not keep pace, if we can.
		if hadRivals && !mayDoBetter && r.failover.active && (r.delivered >= traffic || r.shortBlocks >= lastingShortage || r.flightLimit() < traffic) {
			r.failover.giveWay(r.head, min(r.delivered, traffic), byOthers >= r.delivered/4*3)
			if !r.failover.active && r.delivered < traffic && r.flightLimit() >= traffic {
				r.failover.leftToLaggard = r.head.Hash
			}
		}
	}
	return hadRivals
}

// notePassedOver follows a head that could have had the next pending batch.
func (r *Relayer) notePassedOver(wereAnyMined, hadRivals bool, byOthers uint64) {
	r.passedOver, r.hadOurs = true, wereAnyMined
	isOutrun := r.isKeepingUp && !wereAnyMined
	r.hadRivals = isOutrun || hadRivals
	if byOthers == 0 { // Otherwise it may be a twin's, which would match us in turn.
		r.sender.DisownMedian()
	}
	if isOutrun {
		r.failover.lost(r.head.Number)
	}
}

// bumpFees replaces the pending transactions after a block has left them out. Each keeps its nonce and its entries, so
// that whichever version of each is included, none overlaps the next.
func (r *Relayer) bumpFees(ctx context.Context, p planner, f forecast, now time.Time) error {
	if r.passedOver {
		r.passedOver = false
		if first := r.pending[0]; r.sender.IsPricedOut(first.Nonce) {
			r.options.Log.Info("the base fee has outgrown a batch; pricing it again", "tx", first.Hash)
		} else if isOutbid := r.sender.RaiseToMedian(r.medianTip(ctx)); !isOutbid && (r.hadOurs || r.hadRivals) {
			// The block was full, and offering more helps only if others outbid us.
			if !r.hadOurs && (r.simulateNext || !r.arePendingSound(p, f)) {
				r.abandon()
			}
			for i := 0; i < len(r.pending) && !r.hadOurs; i++ { // The node may also have lost them.
				r.sender.Rebroadcast(ctx, r.pending[i].Nonce, r.status.Contracts.Endpoint)
			}
			return nil
		} else if !isOutbid && r.sender.StopOverbidding(first.Nonce) {
			return r.tryAnotherSize(ctx, p, f)
		} else if !r.hadRivals { // A rival that is doing the work may be our twin, so we only match what it pays.
			r.options.Log.Info("a batch was passed over; bumping its fee", "tx", first.Hash)
			r.stayAboveCrowd()
			for i := 0; isOutbid && !r.hadOurs && i < r.extraBumps(); i++ {
				r.sender.BumpFee()
			}
			if r.sender.BumpFee(); r.options.Standby && !r.status.HasSlot() {
				r.sender.BreakTie() // At equal tips, two coordinators' copies would alternate and take half of the block.
			}
			if r.misses++; r.misses >= shrinkAfter && first.size() >= smallBatch {
				r.sender.Shrink(first.gas)
				r.abandon()
			}
		}
		if r.status.HasSlot() {
			r.abandon() // The block's one delivery should carry the newest entries too.
		}
		for i := range r.pending {
			r.pending[i].needsBump = true
		}
	}
	if len(r.pending) > 0 && r.pending[0].isOverbid && !r.pending[0].needsBump {
		return txmgr.ErrLeftOut
	}
	// A batch that was risked without a simulation gets one before it is offered more.
	if slices.ContainsFunc(r.pending, func(tx pendingTx) bool { return tx.needsBump }) && (r.simulateNext || !r.arePendingSound(p, f)) {
		r.abandon()
	}
	for i := range r.pending {
		if tx := &r.pending[i]; tx.needsBump {
			sent, err := r.sender.Replace(ctx, tx.Nonce, r.status.Contracts.Endpoint, tx.data, tx.gas)
			if errors.Is(err, txmgr.ErrTooMuchGas) {
				r.abandon() // The next attempt plans smaller batches.
			}
			if err != nil {
				return err
			}
			tx.Sent, tx.at, tx.needsBump, tx.isOverbid = sent, moment{now, r.announced}, false, false
			if r.isHeldBelowCrowd(*tx) {
				r.abandon()
				return nil
			}
			if rest := r.pending[i+1:]; len(rest) >= txmgr.GroupAfter {
				r.bumpGroup(ctx, rest, now)
			}
		}
	}
	return nil
}

// tryAnotherSize follows a head that left out the first pending batch for something other than its price. Batches of half the gas take
// its place, for as long as there are smaller ones. The last then waits as it is, since each replacement costs an eighth more.
func (r *Relayer) tryAnotherSize(ctx context.Context, p planner, f forecast) error {
	first := &r.pending[0]
	if isSmaller := r.leftOut.nonce != first.Nonce || len(first.data) < r.leftOut.bytes || r.leftOut.bytes == 0; isSmaller || !r.arePendingSound(p, f) {
		r.leftOut = leftOut{first.Nonce, len(first.data)}
		r.sender.Shrink(first.gas / 3 * 2)
		r.abandon()
		return nil
	}
	first.isOverbid = true
	r.sender.Rebroadcast(ctx, first.Nonce, r.status.Contracts.Endpoint)
	return txmgr.ErrLeftOut
}

// bumpGroup replaces the first of some pending batches in one round trip. Any that fail still need their bump.
func (r *Relayer) bumpGroup(ctx context.Context, txs []pendingTx, now time.Time) {
	group := r.sender.Group()
	for i := 0; i < len(txs) && txs[i].needsBump && !group.IsFull(); i++ {
		group.Replace(txs[i].Nonce, r.status.Contracts.Endpoint, txs[i].data, txs[i].gas)
	}
	replaced, _ := group.Submit(ctx)
	for i, sent := range replaced {
		txs[i].Sent, txs[i].at, txs[i].needsBump = sent, moment{now, r.announced}, false
	}
}

// overtake prices a takeover's batches to come before those of a rival that is still delivering to the Vault. Behind
// them, they would fill the block with copies. The rival then gives way, so the premium is paid once.
// If the rival has stopped, its work has already lost a block, and must not lose the next to other traffic.
func (r *Relayer) overtake(ctx context.Context) {
	if r.delivered == 0 {
		r.stayAboveCrowd()
		r.hadOurs, r.hadRivals = false, false // They are from when it was last active.
	}
	if r.status.HasSlot() || r.delivered == 0 || (r.crowd.isConfirmed && r.isOutbiddingFutile()) {
		return
	}
	if r.sender.RaiseToMedian(r.medianTip(ctx)); !r.failover.wasShutOut || r.head.Number >= r.failover.crowdedUntil {
		r.sender.BumpFee()
	}
}

// withdraw cancels the batches that a coordinator has left in the mempool on stepping down, if blocks are full.
// They would take the space that the rival needs for the same entries.
func (r *Relayer) withdraw(ctx context.Context) {
	if r.passedOver = false; r.head.Number < r.failover.crowdedUntil && !r.status.HasSlot() && r.underbidAt != r.head.Hash {
		r.abandon()
		r.sender.CancelAbandoned(ctx, r.emptyGas())
	}
}

// underbid follows withdraw, for the one block that is left to a rival that lags. That may be a stranger who leaves it
// half empty, so the batches go again, at a tip too low to take a twin's space.
func (r *Relayer) underbid(ctx context.Context, p planner, f forecast, now time.Time) (err error) {
	percent := int64(75)
	if r.options.Standby {
		percent = 70 // If both have given way, one's copies must all come last.
	}
	r.underbidAt = r.head.Hash
	r.sender.Underbid(percent, func() { err = r.sendBatches(ctx, p, f, now) })
	for i := range r.pending {
		r.pending[i].isUnderbid = true
	}
	return err
}

// unblock uses up the next nonce with an empty transaction, for which the node's fee cap allows a far higher price.
func (r *Relayer) unblock(ctx context.Context) {
	if len(r.pending) == 0 && r.unblockedAt != r.head.Hash {
		r.unblockedAt = r.head.Hash
		r.sender.RaiseToMedian(r.medianTip(ctx))
		r.sender.BumpFee()
		_, _ = r.sender.Send(ctx, r.sender.Address(), nil, r.emptyGas()) // The batch's own error is reported.
		r.abandon()
	}
}
