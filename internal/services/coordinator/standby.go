package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// watchRival tells the failover what this standby would deliver in the next block if it were active.
func (r *Relayer) watchRival(ctx context.Context, p planner, f forecast, now time.Time) {
	var deliverable counts
	for lane := range deliverable {
		deliverable[lane] = new(f).advance(&p.windows[lane], lane, p.last(lane))
	}
	f.ration.rest = 0 // The rival has a ration of its own.
	planned, since := r.rehearse(p, f, now), moment{now, r.head.Number}
	r.datingJob.step(now, r.options.Background, func() read { return r.dateOldest(ctx, planned) })
	if rested := r.head.Number + 1 - r.lastDeliveryAt(); sum(planned)-sum(f.cursors) < f.ration.full && rested < listedRest {
		// It may have spent that on the last delivery. That holds as well for work that came too late for that delivery.
		blockTime := min(r.blockTime(), maxTimedBlock)
		since.time = now.Add(time.Duration(listedRest-rested) * blockTime)
		made := time.Unix(int64(r.clock.local(r.head).Time), 0).Add(-time.Duration(rested-1) * blockTime)
		r.failover.postpone(made.Add(-r.failover.patience), made.Add((listedRest-1)*blockTime))
	}
	r.failover.expect(f.cursors, planned, deliverable, now, since)
	// The rival is probably as far from its node as we are, and needs a round trip to read and another to send.
	slack := 2 * min(r.roundTrip(), time.Second)
	if r.isKeepingUp && r.head.Number < r.failover.crowdedUntil {
		slack += r.blockTime()
	}
	if r.mintsMany() && r.head.IsFull() && r.delivered > 0 { // A lane's new work goes behind the batches in flight.
		slack += blocksInFlight * min(r.blockTime(), sendAhead)
	}
	if r.failover.hasJustLost(r.head.Number) && r.blockTime() <= secondThoughts {
		slack += secondThoughts
	}
	r.failover.check(r.clock.local(r.head), sum(planned)-sum(f.cursors), now, slack+r.clock.rounding())
	if !r.failover.active {
		r.lookoutJob.step(now, r.options.Background, func() read { return r.lookOut(ctx, sum(planned), now) })
	}
	// The rival may have stopped because the inbox refuses every batch.
	if r.failover.active {
		r.simulateNext = true
		r.abandon()
		// Just after a block, most of what the next one must carry has yet to arrive.
		traffic := slices.Min(r.arrivals[:])
		if keepsPace := r.flightLimit() >= traffic && sum(planned) >= min(sum(f.cursors)+traffic, sum(deliverable)); keepsPace {
			r.failover.judge(r.head, r.delivered, traffic)
			r.overtake(ctx)
		}
	}
}

// rehearsal is a standby's last plan, and what it was made from.
type rehearsal struct {
	from  planInputs
	reach counts
}

type planInputs struct {
	head common.Hash
	// These are how many stops each lane has, the count at its last, and how far it is priced up to there.
	stops, signed, priced counts
}

// rehearse returns how far this standby would take each lane in the next block. Most steps bring nothing that changes that.
func (r *Relayer) rehearse(p planner, f forecast, now time.Time) counts {
	from := planInputs{head: r.head.Hash}
	for lane, stops := range p.stops {
		from.stops[lane], from.signed[lane], from.priced[lane] = uint64(len(stops)), p.last(lane), min(p.windows[lane].appraised, p.last(lane))
	}
	if from == r.rehearsal.from {
		return r.rehearsal.reach
	}
	limited := r.withinFlightLimit(p)
	for count, gas := 0, uint64(0); count == 0 || r.isOwedInOneBlock(count, gas); count++ {
		next, _, _ := r.nextBatch(limited, f, now)
		if next == nil {
			break
		}
		f, gas = p.behind(f, *next), gas+next.cost
	}
	r.rehearsal = rehearsal{from, f.cursors}
	return f.cursors
}

// mintsMany reports whether the destination is a Minter that takes any number of deliveries a block.
func (r *Relayer) mintsMany() bool {
	return r.options.Route.Direction == protocol.Deposits && !r.status.HasSlot()
}

// isOwedInOneBlock reports whether a rival is held to another batch in the next block, behind that many with that much gas.
// Of mints it is held to half a block. Others' transactions may take the rest, and under EIP-1559 no lasting traffic needs more.
func (r *Relayer) isOwedInOneBlock(batches int, gas uint64) bool {
	isHalfSpent := r.mintsMany() && r.head.MaxGas > 0 && gas >= r.head.MaxGas/2
	return !r.status.HasSlot() && !isHalfSpent && r.hasRoomInFlight(batches, gas)
}

// cappedLanes returns the lanes that the head's deliveries took about as far as the caps allowed.
func (r *Relayer) cappedLanes() (capped [protocol.Lanes]bool) {
	f := r.atHead()
	for lane := range capped {
		// A coordinator cannot tell exactly how much room a block will have, so it leaves a little of the bucket unused.
		w := &r.source.windows[lane]
		capped[lane] = f.burst[lane] < f.caps.Burst/20 || (len(w.entries) > 0 && !f.affords(w, lane))
	}
	return capped
}

// isRivalExcused reports whether a takeover that has sent nothing yet should end. Either the inbox has only now begun to
// take batches again, or the node has forced ours down to the size of the rival's.
func (r *Relayer) isRivalExcused(next batch, wasTooLarge bool) bool {
	isNoLarger := r.status.HasSlot() && wasTooLarge && next.size() <= r.delivered
	return r.failover.isUntried && (r.failover.wasRefused || isNoLarger)
}
