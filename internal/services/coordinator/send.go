package coordinator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
)

const (
	// maxBatchesInFlight holds a block's traffic at peak even in the smallest parts that geth's fee cap leads to. Its
	// mempool limits an account to 64 transactions only behind a gap in the nonces.
	maxBatchesInFlight = 256
	// blocksInFlight bounds the gas of the batches in flight, in blocks. A payout can use as little as a quarter of its bound.
	blocksInFlight = 4
)

// sendBatches sends all that should go now, behind the batches in flight.
func (r *Relayer) sendBatches(ctx context.Context, p planner, f forecast, now time.Time) error {
	r.vetPending(ctx, p)
	if err := r.bumpFees(ctx, p, f, now); err != nil {
		return err
	}
	if err := r.reserve(ctx, now); err != nil {
		return err
	}
	r.repeatDropped(ctx, p, f)
	if r.sender.HasSkipped(*r.nonce) {
		f.gasAhead++ // No batch can open this block any more.
	}
	for _, sent := range r.pending {
		if !p.holds(sent.batch) {
			return nil // Nothing says how much room it will leave, until its entries are read again or it is included.
		}
		f = p.behind(f, sent.batch)
	}
	// A block that leaves out work which was held back has passed it over, however late it was sent.
	ready := moment{cmp.Or(r.timing.heldSince, now), r.announced}
	r.timing.heldSince = time.Time{}
	for refused := uint64(unlimitedGas); r.maySend(now); {
		next, gas, err := r.nextToSend(p, f, now)
		if next == nil {
			return err
		}
		if r.awaitsTurn() {
			if r.slot.isReserved() && len(r.pending) == 0 {
				r.contest.yielded = cmp.Or(r.contest.yielded, next)
			}
			return nil
		}
		if r.awaitsPrices(*next, now) || r.awaitsLanes(now) || (r.failover.active && r.isTooEarly(*next, now)) {
			r.timing.heldSince = ready.time
			return nil
		}
		tx, err := r.prepare(ctx, p, pendingTx{batch: *next, gas: gas, at: ready}, now)
		if tx == nil {
			return err
		}
		if r.isRivalExcused(tx.batch, refused != unlimitedGas) {
			r.failover.active = false
			return nil
		}
		switch err := r.send(ctx, *tx, now); {
		case err == nil:
			refused = unlimitedGas
			if f = p.behind(f, tx.batch); len(r.pending) >= txmgr.GroupAfter && r.maySend(now) {
				if f, err = r.sendGroup(ctx, p, f, ready, now); err != nil {
					return err
				}
			}
		case errors.Is(err, txmgr.ErrTooMuchGas) && tx.gas < refused:
			refused = tx.gas // A smaller batch goes at once, before a standby misses it.
		case errors.Is(err, txmgr.ErrAtMaxFee) && !r.status.HasSlot() && !tx.isFilled && r.sender.SkipUnknown(ctx):
			// The Vault passes over whatever those ahead have delivered. All the work fits this batch, so no other is a copy.
			return nil
		case errors.Is(err, txmgr.ErrBlocked):
			r.unblock(ctx)
			return err
		default:
			return err
		}
	}
	return nil
}

// prepare encodes a batch, and simulates it if that is called for. It returns nil if the batch must not go.
func (r *Relayer) prepare(ctx context.Context, p planner, tx pendingTx, now time.Time) (_ *pendingTx, err error) {
	hasDelivery := r.lastDeliveryAt() == r.head.Number
	if r.status.HasSlot() && hasDelivery {
		r.simulateNext = false // A simulation runs at the head, where the Slot would refuse any batch.
	}
	// It would also fail there for want of the room that the next block brings. Another batch then stands in for this one, or
	// if none fits, its payouts alone do.
	tx.data = p.calldata(tx.batch)
	trial := &tx
	if atHead := r.atHead(); r.simulateNext && p.execute(atHead, tx.batch).cursors == atHead.cursors {
		if hasDelivery && r.failedAt != r.head.Hash {
			r.simulateNext = false // The inbox has just taken a delivery, and refused none of ours.
		} else if other, gas, err := r.nextBatch(p, atHead, now); other != nil {
			trial = &pendingTx{batch: *other, data: p.calldata(*other), gas: gas}
		} else if err != nil || r.status.HasSlot() {
			return nil, err
		} else if err := r.simulatePayouts(ctx, tx.batch); err != nil {
			return nil, err
		}
	}
	if r.simulateNext {
		if trial.gas, err = r.simulate(ctx, trial.batch, trial.data, trial.gas, now); trial.gas == 0 {
			r.failover.wasRefused = r.failover.wasRefused || errors.Is(err, errWouldRevert)
			return nil, err
		}
	}
	return &tx, nil
}

// vetPending simulates the Vault's first pending batch, once for each head, if a simulation is called for. Nothing could
// otherwise follow that batch for a whole block.
func (r *Relayer) vetPending(ctx context.Context, p planner) {
	if !r.simulateNext || r.status.HasSlot() || len(r.pending) == 0 || r.pending[0].wasRisked || r.vettedAt == r.head.Hash {
		return
	}
	first, atHead := r.pending[0], r.atHead()
	if r.vettedAt = r.head.Hash; p.execute(atHead, first.batch).cursors == atHead.cursors {
		_ = r.simulatePayouts(ctx, first.batch) // The next batch that is planned meets any error again.
		return
	}
	needed, err := r.estimate(ctx, first.data)
	r.simulateNext = err != nil || needed > first.gas
}

// maySend reports whether another batch may be sent before those in flight are included.
func (r *Relayer) maySend(now time.Time) bool {
	if r.isClaiming() {
		return false
	}
	if r.simulateNext && len(r.pending) > 0 {
		return false // The batch in flight may be about to revert, and one behind it cannot be simulated.
	}
	if !r.status.HasSlot() || len(r.pending) == 0 {
		return r.hasRoomInFlight(len(r.pending), costOf(r.pending))
	}
	return r.maySendEarly(now)
}

// hasRoomInFlight reports whether another batch may follow that many, which need that much gas. More would only keep other
// lanes' later entries waiting behind them.
func (r *Relayer) hasRoomInFlight(batches int, gas uint64) bool {
	return batches < maxBatchesInFlight && (r.head.MaxGas == 0 || gas/blocksInFlight < r.head.MaxGas)
}

func costOf(txs []pendingTx) (gas uint64) {
	for i := range txs {
		gas += txs[i].cost
	}
	return gas
}

func (r *Relayer) flightLimit() uint64 {
	return cmp.Or(r.options.Limits.MaxEntriesInFlight, DefaultInFlight)
}

// withinFlightLimit leaves each lane the stops within max_entries_in_flight of its cursor, and at least one.
func (r *Relayer) withinFlightLimit(p planner) planner {
	if r.status.HasSlot() {
		return p // One transaction is already the most that a block takes.
	}
	for lane, stops := range p.stops {
		limit := r.status.Cursors[lane].Count + r.flightLimit()
		if beyond := slices.IndexFunc(stops, func(a *attestation) bool { return a.count(lane) > limit }); beyond >= 0 {
			p.stops[lane] = stops[:max(beyond, 1)]
		}
	}
	return p
}

func (r *Relayer) send(ctx context.Context, tx pendingTx, now time.Time) (err error) {
	tx.Sent, err = r.sender.Send(ctx, r.status.Contracts.Endpoint, tx.data, tx.gas)
	if !isLost(err) {
		r.stranded = slices.DeleteFunc(r.stranded, func(old pendingTx) bool { return old.from == tx.from })
	}
	if err != nil {
		r.simulateNext = r.simulateNext || ethrpc.IsGasTooLow(err)
		return err
	}
	if r.estimableGas != unlimitedGas {
		r.unestimated, r.estimableGas = new(tx.from), unlimitedGas
	}
	tx.isEarly, tx.wasRisked, tx.plannedOn = r.status.HasSlot() && len(r.pending) > 0, r.simulateNext, r.head.Number
	if tx.isEarly {
		tx.at.time = r.paced(tx.at.time)
	}
	r.pending, r.quietSince, r.failover.isUntried = append(r.pending, tx), now, false
	r.options.Log.Debug("sent a batch", "tx", tx.Hash, "nonce", tx.Nonce, "entries", tx.size(), "reach", tx.reach, "gas", tx.gas)
	return nil
}

// sendGroup sends the next batches to the Vault in one round trip, and returns the forecast behind them.
func (r *Relayer) sendGroup(ctx context.Context, p planner, f forecast, ready moment, now time.Time) (forecast, error) {
	var txs []pendingTx
	group := r.sender.Group()
	for ahead := f; !group.IsFull() && r.hasRoomInFlight(len(r.pending)+len(txs), costOf(r.pending)+costOf(txs)); {
		next, gas, _ := r.nextToSend(p, ahead, now) // The caller meets any error again.
		if next == nil || !next.isFilled {
			break
		}
		data := p.calldata(*next)
		group.Send(r.status.Contracts.Endpoint, data, gas)
		txs, ahead = append(txs, pendingTx{batch: *next, data: data, gas: gas, at: ready}), p.behind(ahead, *next)
	}
	sent, err := group.Submit(ctx)
	for i, tx := range txs[:len(sent)] {
		tx.Sent = sent[i]
		r.pending, f = append(r.pending, tx), p.behind(f, tx.batch)
		r.options.Log.Debug("sent a batch", "tx", tx.Hash, "nonce", tx.Nonce, "entries", tx.size(), "reach", tx.reach)
	}
	if r.stranded = nil; isLost(err) {
		r.stranded = txs[len(sent):]
	}
	r.simulateNext = r.simulateNext || ethrpc.IsGasTooLow(err)
	return f, err
}

// nextToSend is nextBatch, unless a stranded batch would still do the work. One that is planned anew is often smaller,
// and would have to outbid the stranded one, for which the limits on fees may leave no room.
func (r *Relayer) nextToSend(p planner, f forecast, now time.Time) (*batch, uint64, error) {
	if r.simulateNext {
		r.stranded = nil
	}
	for _, tx := range r.stranded {
		isValid := tx.from == f.cursors
		for lane, end := range tx.ends {
			isValid = isValid && (end == nil || slices.Contains(p.stops[lane], end))
		}
		if isValid && p.execute(f, tx.batch).cursors == tx.reach {
			return &tx.batch, tx.gas, nil
		}
	}
	return r.nextBatch(p, f, now)
}

// isLost reports whether a transaction failed to be sent for a reason that has nothing to do with it.
func isLost(err error) bool {
	return err != nil && !ethrpc.IsRefusal(err) && !ethrpc.IsUnderpriced(err) && !errors.Is(err, txmgr.ErrTooMuchGas)
}
