package coordinator

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/txmgr"
	"trestle.example/trestle/protocol"
)

const (
	// maxBatchesInFlight holds a block's traffic at peak even in the smallest parts that geth's fee cap leads to. Its
	// mempool limits an account to 64 transactions only behind a gap in the nonces.
	maxBatchesInFlight = 256
	// maxBlocksAhead bounds the batches in flight to an inbox that takes one delivery a block.
	maxBlocksAhead = 4
	// unsteadyFor is in blocks. See maySend.
	unsteadyFor = 128
	// A batch counts as underpriced or dropped once a block produced this long after it was sent has left it out.
	inclusionGrace = 2 * time.Second
	// shrinkAfter is how many fee bumps in a row may fail before the batches are taken to be too large for the blocks.
	shrinkAfter = 4
	// lastingShortage is how many short blocks must come before a full one, for a rival that lags to be given the next.
	lastingShortage = 2
)

// pendingTx is a batch that has been sent to the mempool.
type pendingTx struct {
	batch
	txmgr.Sent
	data []byte
	gas  uint64
	at   moment
	// needsBump is set until the transaction has been replaced by the same one at a higher fee.
	needsBump bool
	// isEarly means that the batch before it had not been included yet, although the inbox takes one delivery a block.
	isEarly bool
	// wasPricedOut means that a block's base fee was too high for it, so that its lateness says nothing about distance.
	wasPricedOut bool
	// isOffer means that it also succeeds if it only announces.
	isOffer bool
	// isUnderbid means that it was sent after giving way, for the room that the rival might leave in one block.
	isUnderbid bool
	// wasRisked means that it went in place of a simulation that the node had failed.
	wasRisked bool
	// done records whether anyone had delivered the batch's entries by the time that its nonce was used.
	done bool
}

// maySend reports whether another batch may be sent before those in flight are included.
//
// Where there is one delivery a block, a relayer near its node waits to see each batch included. From far away, the
// news and the next batch would take longer than a block to travel, and every other block would be lost. So a distant
// relayer sends its batches one block time apart, which puts them in consecutive blocks if the delay is steady. So does one
// with a backlog whose node is near, but far from the block producer. Once two batches have met in a block, which spoils
// all those behind them too, it leaves more time between them for a while.
func (r *Relayer) maySend(now time.Time) bool {
	if r.simulateNext && len(r.pending) > 0 {
		return false // The batch in flight may be about to revert, and one behind it cannot be simulated.
	}
	if !r.status.OneDeliveryPerBlock || len(r.pending) == 0 {
		return len(r.pending) < maxBatchesInFlight
	}
	last, blockTime := r.pending[len(r.pending)-1], r.blockTime()
	isLate := r.lateBatches >= maxBlocksAhead && r.backlog > 2*last.size()
	isDistant, gap := blockTime > 0 && (r.isFarFromNode() || isLate), blockTime
	if r.head.Number < r.unsteadyUntil {
		gap += blockTime / 4
	}
	isStopped := last.size() > sum(last.reach)-sum(last.from)
	return isDistant && !isStopped && len(r.pending) < maxBlocksAhead && now.Sub(last.at.time) >= gap && r.announced > last.at.height
}

// reconcile compares the pending transactions with a new head. The argument included is the account's nonce at that
// head. If those still pending can no longer succeed, they are all abandoned, and the next batch is planned from the
// cursors. That one rule covers reorgs, rivals and changes of the signers.
func (r *Relayer) reconcile(included uint64, areSignaturesVoid bool, now time.Time) {
	cursors, wereAnyMined, byOthers := r.cursors(), false, r.delivered
	// An abandoned batch can still be included, and nothing here says whether it succeeded.
	isPending := func(nonce uint64) bool {
		return slices.ContainsFunc(r.pending, func(tx pendingTx) bool { return tx.Nonce == nonce })
	}
	if r.nonce != nil && included > *r.nonce && (!isPending(*r.nonce) || !isPending(included-1)) {
		r.simulateNext, r.failedAt = true, r.head.Hash
	}
	// A reorg that frees a nonce may also have undone whatever made the last simulation succeed.
	r.simulateNext = r.simulateNext || (r.nonce != nil && included < *r.nonce)
	endsInAbandoned := r.nonce != nil && included > *r.nonce && !isPending(included-1)
	r.nonce = &included
	wasAnyRefused, carried := false, uint64(0)
	for len(r.pending) > 0 && r.pending[0].Nonce < included {
		mined := r.pending[0]
		mined.done, mined.data, wereAnyMined = within(mined.reach, cursors), nil, true
		carried += mined.size()
		wasAnyRefused = wasAnyRefused || (!mined.isEarly && r.couldPayMore(mined.batch))
		if byOthers -= min(mined.size(), byOthers); !mined.done || wasAnyRefused {
			r.failedAt = r.head.Hash
		}
		// A rival may have done the work, so only the receipt shows that the Vault can pay again.
		isCleared := mined.done && r.options.Route.Direction != protocol.Payouts
		r.simulateNext = (r.simulateNext && !isCleared) || (!mined.done && !mined.isEarly)
		r.pending, r.mined = slices.Delete(r.pending, 0, 1), append(r.mined, mined)
	}
	r.simulateNext = r.simulateNext || endsInAbandoned || wasAnyRefused // Other successes prove nothing.
	if wereAnyMined {
		r.misses = 0
	}
	r.mined = r.mined[max(0, len(r.mined)-maxBatchesInFlight):]
	if len(r.pending) > 0 && !r.pending[0].isUnderbid {
		next := r.pending[0]
		r.pending[0].wasPricedOut = next.wasPricedOut || r.sender.IsPricedOut(next.Nonce)
		// However small a share of the traffic that is, nobody can do much better than to fill a block with deliveries.
		wasFilled := r.head.Gas > 0 && byOthers*r.usedPerEntry >= r.head.Gas/4*3
		hadRivals := !r.status.OneDeliveryPerBlock && byOthers >= smallBatch && (wasFilled || 2*byOthers >= max(slices.Min(r.arrivals[:]), next.size()))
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
		switch {
		case next.Nonce != included || !within(next.from, cursors) || areSignaturesVoid:
			r.options.Log.Info("the ledger is not where our batches assumed; planning anew", "block", r.head.Number)
		case !next.at.missedBy(r.clock.local(r.head), now, inclusionGrace):
			return
		case !r.isRunning() || within(next.reach, cursors):
			// A higher fee would only buy a revert.
		default:
			r.passedOver, r.hadOurs = true, wereAnyMined
			isOutrun := r.isKeepingUp && !wereAnyMined
			r.hadRivals = isOutrun || hadRivals
			if byOthers == 0 { // Otherwise it may be a twin's, which would match us in turn.
				r.sender.DisownMedian()
			}
			if isOutrun {
				r.failover.lost(r.head.Number)
			}
			return
		}
	}
	r.abandon()
}

// couldPayMore reports whether the head has room for a payout that a batch carried and nobody has made. If that batch was
// included, it has probably reverted, even if a rival took the cursors as far as it was sure to reach.
func (r *Relayer) couldPayMore(b batch) bool {
	f, p := forecastOf(r.status, r.head.Time), planner{windows: &r.source.windows}
	for lane, cursor := range f.cursors {
		if b.ends[lane] != nil && cursor < b.end(lane) && (len(p.windows[lane].entries) == 0 || p.affords(f, lane)) {
			return r.options.Route.Direction == protocol.Payouts
		}
	}
	return false
}

func (r *Relayer) abandon() {
	r.pending, r.passedOver = nil, false
	r.sender.Abandon()
}

// withdraw cancels the batches that a coordinator has left in the mempool on stepping down, if blocks are full.
// They would take the space that the rival needs for the same entries.
func (r *Relayer) withdraw(ctx context.Context) {
	if r.passedOver = false; r.head.Number < r.failover.crowdedUntil && !r.status.OneDeliveryPerBlock && r.underbidAt != r.head.Hash {
		r.abandon()
		r.sender.CancelCalls(ctx, r.emptyGas())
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
		r.sender.RaiseToMedian(ctx)
		r.sender.BumpFee()
		_, _ = r.sender.Send(ctx, r.sender.Address(), nil, r.emptyGas()) // The batch's own error is reported.
		r.abandon()
	}
}

// bumpFees replaces the pending transactions after a block has left them out. Each keeps its nonce and its entries, so
// that whichever version of each is included, none overlaps the next.
func (r *Relayer) bumpFees(ctx context.Context, p planner, f forecast, now time.Time) error {
	if r.passedOver {
		r.passedOver = false
		r.crowd.doubt(now)
		if first := r.pending[0]; r.sender.IsPricedOut(first.Nonce) {
			r.options.Log.Info("the base fee has outgrown a batch; pricing it again", "tx", first.Hash)
		} else if isOutbid := r.sender.RaiseToMedian(ctx); !isOutbid && (r.hadOurs || r.hadRivals) {
			// The block was full, and offering more helps only if others outbid us.
			if !r.hadOurs && (r.simulateNext || !r.arePendingSound(p, f)) {
				r.abandon()
			}
			for i := 0; i < len(r.pending) && !r.hadOurs; i++ { // The node may also have lost them.
				r.sender.Rebroadcast(ctx, r.pending[i].Nonce, r.destination.Bridge)
			}
			return nil
		} else if !r.hadRivals { // A rival that is doing the work may be our twin, so we only match what it pays.
			r.options.Log.Info("a batch was passed over; bumping its fee", "tx", first.Hash)
			r.stayAboveCrowd()
			for i := 0; isOutbid && !r.hadOurs && i < r.extraBumps(); i++ {
				r.sender.BumpFee()
			}
			if r.sender.BumpFee(); r.options.Standby && !r.status.OneDeliveryPerBlock {
				r.sender.BreakTie() // At equal tips, two coordinators' copies would alternate and take half of the block.
			}
			if r.misses++; r.misses >= shrinkAfter && first.size() >= smallBatch {
				r.sender.Shrink(first.gas)
				r.abandon()
			}
		}
		if r.status.OneDeliveryPerBlock {
			r.abandon() // The block's one delivery should carry the newest entries too.
		}
		for i := range r.pending {
			r.pending[i].needsBump = true
		}
	}
	// A batch that was risked without a simulation gets one before it is offered more.
	if slices.ContainsFunc(r.pending, func(tx pendingTx) bool { return tx.needsBump }) && (r.simulateNext || !r.arePendingSound(p, f)) {
		r.abandon()
	}
	for i := range r.pending {
		if tx := &r.pending[i]; tx.needsBump {
			sent, err := r.sender.Replace(ctx, tx.Nonce, r.destination.Bridge, tx.data, tx.gas)
			if errors.Is(err, txmgr.ErrTooMuchGas) {
				r.abandon() // The next attempt plans smaller batches.
			}
			if err != nil {
				return err
			}
			tx.Sent, tx.at, tx.needsBump = sent, moment{now, r.announced}, false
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

// bumpGroup replaces the first of some pending batches in one round trip. Any that fail still need their bump.
func (r *Relayer) bumpGroup(ctx context.Context, txs []pendingTx, now time.Time) {
	group := r.sender.Group()
	for i := 0; i < len(txs) && txs[i].needsBump && !group.IsFull(); i++ {
		if group.Replace(txs[i].Nonce, r.destination.Bridge, txs[i].data, txs[i].gas) != nil {
			break
		}
	}
	replaced, _ := group.Submit(ctx)
	for i, sent := range replaced {
		txs[i].Sent, txs[i].at, txs[i].needsBump = sent, moment{now, r.announced}, false
	}
}

// arePendingSound reports whether each pending batch would still do its work. A rival may have done it since, or a reorg
// may have taken the room that it counted on, and then a higher fee would only buy a revert.
func (r *Relayer) arePendingSound(p planner, f forecast) bool {
	for _, tx := range r.pending {
		for lane := range tx.ends {
			if tx.end(lane) > p.windows[lane].end() {
				return false
			}
		}
		after := p.execute(f, tx.batch)
		if after.cursors == f.cursors || !within(tx.reach, after.cursors) || p.leavesALaneShort(batch{from: f.cursors, ends: tx.ends, part: tx.part}, after) {
			return false
		}
		f = f.after(tx.batch)
	}
	return true
}

// readReceipts reads the receipts of mined batches, because only a receipt tells our success from a rival's.
func (r *Relayer) readReceipts(ctx context.Context) read {
	mined, ledger := r.mined, r.destination.RPC
	if len(mined) == 0 {
		return nil
	}
	r.mined = nil // A failed read is not retried, since receipts only tune fees, failover and metrics.
	return func() func() error {
		receipts, err := ethrpc.Each(ctx, ledger, len(mined), func(ctx context.Context, i int) (ethrpc.Receipt, error) {
			receipt, err := ledger.Receipt(ctx, mined[i].Hash)
			if errors.Is(err, ethrpc.ErrNotFound) {
				err = nil // Another transaction of ours took its nonce.
			}
			return receipt, err
		})
		return func() error {
			for i, receipt := range receipts {
				if receipt != (ethrpc.Receipt{}) {
					r.applyReceipt(mined[i], receipt, i == len(mined)-1)
				}
			}
			return err
		}
	}
}

func (r *Relayer) applyReceipt(tx pendingTx, receipt ethrpc.Receipt, isLast bool) {
	r.metrics.count(receipt)
	if receipt.Block <= tx.at.height+1 && !tx.isEarly {
		r.lateBatches = 0
	} else if !tx.wasPricedOut {
		r.lateBatches++
	}
	if tx.isEarly && receipt.Block == r.deliveredAt {
		r.unsteadyUntil = receipt.Block + unsteadyFor
	}
	switch {
	case receipt.Succeeded && (tx.done || !tx.isOffer):
		if r.failover.won(receipt.Block); tx.isUnderbid && !r.failover.active {
			r.failover.takeOver(receipt.Block)
			r.abandon()
		}
		if tx.wasRisked && receipt.Block == r.head.Number && r.failedAt != r.head.Hash {
			r.simulateNext = false
		}
		if tx.done && tx.size() >= smallBatch {
			r.usedPerEntry = receipt.GasUsed / tx.size()
		}
		r.deliveredAt = receipt.Block
		r.learnGas(tx.batch, receipt.GasUsed+r.payoutGas, r.receiptsJob.ended)
		r.sender.DecayFee()
		r.feeSettledAt = receipt.Block
	case !tx.done:
		r.options.Log.Info("a batch reverted with its work undone", "tx", tx.Hash)
		// A higher fee cures only one kind of revert: a rival has used the block's one delivery for a smaller batch.
		served := forecastOf(r.status, 0).served
		if r.status.OneDeliveryPerBlock && slices.Max(served[:]) >= receipt.Block && receipt.Block != r.feeSettledAt {
			r.sender.BumpFee()
			r.feeSettledAt = receipt.Block
			if r.options.Route.Direction == protocol.Deposits {
				r.offerUntil = receipt.Block + offerFor
			}
		}
	case r.status.OneDeliveryPerBlock && r.backlog > 0 && receipt.Block < r.failover.distrustUntil:
		// This rival stopped when we last left it the work. A backlog has no blocks to spare for finding that out again.
	case isLast && !tx.isUnderbid: // A rival that won only the earlier batches has not taken over.
		r.failover.lost(receipt.Block)
	}
}

// isPermanentRevert reports whether a simulation's failure would recur in the next block. The simulation runs in the
// head block, which may already have its one delivery, has other turns, and on geth has no base fee to excuse a part.
// A node error says nothing about the batch.
func isPermanentRevert(err error) bool {
	return ethrpc.IsRevert(err) && !slices.ContainsFunc([]string{"AlreadyDeliveredInThisBlock", "OutOfTurn", "PartTooSmall"},
		func(name string) bool { return strings.Contains(err.Error(), name) })
}
