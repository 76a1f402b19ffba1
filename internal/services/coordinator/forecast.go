package coordinator

import (
	"math"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

type (
	counts  = [protocol.Lanes]uint64
	amounts = [protocol.Lanes]protocol.Amount
)

// within reports whether no count of a is greater than that of b.
func within(a, b counts) bool { return a[0] <= b[0] && a[1] <= b[1] && a[2] <= b[2] }

func sum(c counts) uint64 { return c[0] + c[1] + c[2] }

// forecast is the inbox as the next batch will find it, unless someone else delivers first.
type forecast struct {
	cursors      counts
	daily, burst amounts         // each lane's room
	opening      amounts         // the burst room at the start of the block
	mint         protocol.Amount // what the token lets the bridge mint
	caps         protocol.CapLimits
	time         uint64 // the block's timestamp
	height       uint64 // of the head
	// served orders the lanes by when each last had a delivery.
	served counts
	// gasAhead bounds the gas of our batches that come first, and gasInBlock is what they will take of the block in which they end.
	gasAhead, gasInBlock uint64
	ration               ration
	// A deposit with a later deadline counts as expired.
	latestDeadline uint64
	backlogs       [protocol.Lanes]bridge.Backlog
}

func forecastOf(status bridge.Status, timestamp uint64) forecast {
	f := forecast{mint: math.MaxUint64, caps: status.Caps(), time: timestamp, latestDeadline: math.MaxUint64}
	if status.WindingDown {
		f.time = math.MaxInt64 // Every deposit counts as expired.
	}
	for lane, cursor := range status.Cursors {
		f.cursors[lane], f.served[lane] = cursor.Count, cursor.BlockNumber
		f.daily[lane], f.burst[lane] = protocol.Amount(status.Allowance.DailyRoom[lane]), protocol.Amount(status.Allowance.BurstRoom[lane])
	}
	return f
}

// refill returns what the burst bucket gains in that time, if it is empty.
func (f forecast) refill(in time.Duration) protocol.Amount {
	seconds, period := protocol.Amount(min(in, f.caps.Refill)/time.Second), protocol.Amount(f.caps.Refill/time.Second)
	return f.caps.Burst/period*seconds + f.caps.Burst%period*seconds/period // The plain product could overflow.
}

// later returns the forecast for a later block, by which time the burst bucket has refilled.
func (f forecast) later(by time.Duration) forecast {
	refill := f.refill(by)
	f.time, f.gasAhead, f.gasInBlock = f.time+uint64(by/time.Second), 0, 0
	// Only lane 0's room shows how much of the reserve has been spent, which the refill must replace first.
	if f.burst[0] += min(refill, f.caps.Burst-min(f.burst[0], f.caps.Burst)); refill > 0 {
		for lane := 1; lane < protocol.Lanes; lane++ {
			f.burst[lane] = f.burst[0] - min(protocol.Reserve(f.caps.Burst), f.burst[0])
		}
	}
	f.opening = f.burst
	return f
}

// need returns the room that an entry takes in the forecast's block.
func (f *forecast) need(w *window, lane int, number uint64) need {
	n := w.need(number, f.time, f.latestDeadline)
	if f.backlogs[lane].HasLapsed(number, f.time) {
		n.mint = 0
	}
	return n
}

// advance moves a lane toward a count while its window, the caps and the token allow, and returns its cursor.
func (f *forecast) advance(w *window, lane int, through uint64) uint64 {
	if through = min(through, w.end()); through <= f.cursors[lane] {
		return f.cursors[lane]
	}
	var daily, burst protocol.Amount
	for ; f.cursors[lane] < through; f.cursors[lane]++ {
		next := f.need(w, lane, f.cursors[lane]+1)
		if daily+next.daily > f.daily[lane] || burst+next.burst > f.burst[lane] || next.mint > f.mint {
			break
		}
		daily, burst, f.mint = daily+next.daily, burst+next.burst, f.mint-next.mint
	}
	for lane := range protocol.Lanes {
		f.daily[lane] -= min(daily, f.daily[lane])
		f.burst[lane] -= min(burst, f.burst[lane])
	}
	return f.cursors[lane]
}

// endRun follows a lane's part of a delivery. That may have completed its share, so it keeps out of the last tenth until the
// next head says otherwise.
func (f *forecast) endRun(lane int) {
	if lane > 0 {
		f.daily[lane] = min(f.daily[lane], f.daily[0]-min(protocol.Reserve(f.caps.Daily), f.daily[0]))
	}
}

// affords reports whether a lane's next entry is in its window and fits the caps.
func (f forecast) affords(w *window, lane int) bool {
	next := f.cursors[lane] + 1
	return f.advance(w, lane, next) == next
}
