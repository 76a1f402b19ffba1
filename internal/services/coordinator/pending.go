package coordinator

import (
	"context"
	"slices"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/protocol"
)

// A batch counts as underpriced or dropped once a block produced this long after it was sent has left it out.
const inclusionGrace = 2 * time.Second

// pendingTx is a batch that has been sent to the mempool.
type pendingTx struct {
	batch
	txmgr.Sent
	data []byte
	gas  uint64
	at   moment
	// plannedOn is the head that had been read when a batch went to the Minter.
	plannedOn uint64
	// needsBump is set until the transaction has been replaced by the same one at a higher fee.
	needsBump bool
	// isOverbid means that blocks with room leave it out at a price that cannot be the cause.
	isOverbid bool
	// isEarly means that the batch before it had not been included yet, although the inbox takes one delivery a block.
	isEarly bool
	// wasPricedOut means that a block's base fee was too high for it, so that its lateness says nothing about distance.
	wasPricedOut bool
	// isUnderbid means that it was sent after giving way, for the room that the rival might leave in one block.
	isUnderbid bool
	// wasRisked means that it went in place of a simulation that the node had failed.
	wasRisked bool
	// isDropped means that the nodes lack it, and wasRepeated that it has been sent again for that.
	isDropped, wasRepeated bool
	// isClaim means that it calls claimRoom or noteBacklog, and has no batch.
	isClaim bool
	// done records whether anyone had delivered the batch's entries by the time that its nonce was used.
	done bool
	// receipt is set if it need not be read.
	receipt ethrpc.Receipt
}

// reconcile compares the pending transactions with a new head. The argument included is the account's nonce at that
// head. If those still pending can no longer succeed, they are all abandoned, and the next batch is planned from the
// cursors. That one rule covers reorgs, rivals and changes of the signers.
func (r *Relayer) reconcile(included uint64, areSignaturesVoid bool, now time.Time) {
	cursors, wereAnyMined, byOthers := r.cursors(), false, r.delivered
	// An abandoned batch can still be included, and nothing here says whether it succeeded.
	isPending := func(nonce uint64) bool {
		return r.contest.hasNonce(nonce) || slices.ContainsFunc(r.pending, func(tx pendingTx) bool { return tx.Nonce == nonce })
	}
	endsInAbandoned := r.nonce != nil && included > *r.nonce && !isPending(included-1)
	if endsInAbandoned || (r.nonce != nil && included > *r.nonce && !isPending(*r.nonce) && !r.sender.HasSkipped(*r.nonce)) {
		r.simulateNext, r.failedAt = true, r.head.Hash
	}
	// A reorg that frees a nonce may also have undone whatever made the last simulation succeed.
	r.simulateNext = r.simulateNext || (r.nonce != nil && included < *r.nonce)
	r.nonce = &included
	wasAnyRefused, carried := false, uint64(0)
	for len(r.pending) > 0 && r.pending[0].Nonce < included {
		mined := r.pending[0]
		mined.done, mined.data, wereAnyMined = r.isDone(mined.batch), nil, true
		carried += mined.size()
		r.noteIncluded(mined)
		wasAnyRefused = wasAnyRefused || r.couldPayMore(mined.batch)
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
	if tx := r.contest.reservation; tx != nil && tx.Nonce < included {
		r.contest.reservation = nil
	} else if r.contest.hasNonce(included) {
		if included++; len(r.pending) == 0 && tx.at.height <= r.announced && !tx.at.missedBy(r.clock.local(r.head), now, inclusionGrace) {
			return
		}
	}
	r.mined = r.mined[max(0, len(r.mined)-maxBatchesInFlight):]
	if len(r.pending) > 0 && !r.pending[0].isUnderbid {
		next := r.pending[0]
		r.pending[0].wasPricedOut = next.wasPricedOut || r.sender.IsPricedOut(next.Nonce)
		hadRivals := r.weighRivals(next, carried, byOthers, now)
		switch {
		case next.Nonce != included || !within(next.from, cursors) || areSignaturesVoid:
			r.options.Log.Info("the ledger is not where our batches assumed; planning anew", "block", r.head.Number)
		case !next.at.missedBy(r.clock.local(r.head), now, inclusionGrace):
			return
		case !r.isRunning() || within(next.reach, cursors):
			// A higher fee would only buy a revert.
		default:
			r.notePassedOver(wereAnyMined, hadRivals, byOthers)
			return
		}
	}
	r.abandon()
}

// couldPayMore reports whether the head has room for a payout that a cap made a batch leave out. That batch has probably
// reverted if a rival did its work, since it would then have gone on to that payout.
func (r *Relayer) couldPayMore(b batch) bool {
	f := r.atHead()
	for lane, end := range b.ends {
		if end != nil && !b.isFilled && f.cursors[lane] < end.count(lane) && f.affords(&r.source.windows[lane], lane) {
			return r.options.Route.Direction == protocol.Payouts
		}
	}
	return false
}

// isDone reports whether anyone has done a batch's work. In a block's one delivery most of it will do, since another
// coordinator's batch need not end exactly where ours does.
func (r *Relayer) isDone(b batch) bool {
	for lane := 0; lane < protocol.Lanes && r.status.HasSlot(); lane++ {
		b.reach[lane] -= (b.reach[lane] - b.from[lane]) / 8
	}
	return within(b.reach, r.cursors())
}

// noteIncluded takes a batch that the head has included, and acts on the likely cause if its work is undone.
func (r *Relayer) noteIncluded(tx pendingTx) {
	for lane, other := range map[int]int{1: 2, 2: 1} {
		if end := tx.ends[lane]; end != nil && r.status.Cursors[other].Count < end.count(other) {
			r.triedAt[lane] = r.head.Number
		}
	}
	switch {
	case tx.done || tx.isEarly:
	case r.status.HasSlot() && r.delivered > 0:
		r.loseSlot()
	default: // It may have run out of gas.
		for lane := range r.source.windows {
			r.source.windows[lane].doubtPrices()
		}
	}
}

func (r *Relayer) abandon() {
	r.pending, r.contest.reservation, r.passedOver = nil, nil, false
	r.sender.Abandon()
}

// arePendingSound reports whether each pending batch would still do just what it was planned for. A rival may have done
// some of that since, or a reorg may have taken the room, and then a higher fee would only buy copies or a revert.
func (r *Relayer) arePendingSound(p planner, f forecast) bool {
	for _, tx := range r.pending {
		next := p.behind(f, tx.batch)
		if f.cursors != tx.from || next.cursors != tx.reach {
			return false
		}
		f = next
	}
	return true
}

// findDropped asks the nodes, once a second, whether they still have the Vault's pending batches, and marks the first that they
// lack. Otherwise only the next block would show the loss, and those behind it would take the start of the one after.
func (r *Relayer) findDropped(ctx context.Context, now time.Time) read {
	pool, hasPool := r.destination.RPC.(ethrpc.Mempool)
	if !hasPool || r.status.HasSlot() || len(r.pending) == 0 || r.blockTime() <= secondThoughts || now.Sub(r.droppedJob.started) < time.Second {
		return nil
	}
	account, asked := r.sender.Address(), r.pending[len(r.pending)-1].Nonce
	return func() func() error {
		free, err := pool.PendingNonce(ctx, account)
		return func() error {
			for i := range r.pending {
				r.pending[i].isDropped = err == nil && r.pending[i].Nonce == free && free <= asked
			}
			return nil
		}
	}
}

// repeatDropped sends each such batch again, if it would still do its work. It does so once, since some nodes never show their mempool.
func (r *Relayer) repeatDropped(ctx context.Context, p planner, f forecast) {
	i := slices.IndexFunc(r.pending, func(tx pendingTx) bool { return tx.isDropped && !tx.wasRepeated })
	if i >= 0 && !r.simulateNext && r.announced == r.head.Number && r.arePendingSound(p, f) {
		r.pending[i].wasRepeated, r.timing.lossyUntil = true, r.head.Number+probation
		r.sender.Rebroadcast(ctx, r.pending[i].Nonce, r.status.Contracts.Endpoint)
	}
}
