package transfer

import (
	"cmp"
	"math"
	"time"

	"trestle.example/trestle/protocol"
)

const (
	// DefaultLifetime is how long a deposit that names no lifetime may wait before it is refunded.
	DefaultLifetime = time.Hour
	// deliveryMargin is the time allowed for relaying a transfer once the caps have room for it.
	deliveryMargin = 2 * time.Minute
	// windowHours is the number of clock hours over which the contracts add up the daily cap.
	windowHours = 25
)

// Queue is the value that is in flight in one direction, together with the caps of its destination.
type Queue struct {
	InFlight [protocol.Lanes]protocol.Amount
	// Sent is the part of InFlight that is in blocks already, and so may be delivered apart from the rest.
	Sent [protocol.Lanes]protocol.Amount
	// First is the least that the next transfer of each lane can be. See LeastFirst and ReadAhead.
	First [protocol.Lanes]protocol.Amount
	// Fitting, unless it is zero, is the value of a lane's transfers before the first for which it has no daily room.
	Fitting [protocol.Lanes]protocol.Amount
	// Unread marks the lanes of which ReadAhead could not tell how far they move. They count with all of their room. See AtBest.
	Unread [protocol.Lanes]bool
	Limits protocol.LaneLimits

	DailyCap, BurstCap protocol.Amount
	Refill             time.Duration // how long the empty burst bucket takes to fill
	BurstRoom          [protocol.Lanes]protocol.Amount
	// DailyRoom, if known, is what the contracts give each lane now. It shows what Hourly cannot: a lane's share, and room that is kept for another.
	DailyRoom []uint64
	// Hourly is what was spent of the daily cap in this clock hour, and in each of the 24 before it.
	Hourly [windowHours]protocol.Amount
	Now    time.Time // the destination's block time

	isLucky bool // see WithLuck
}

// Total returns the value that is in flight in all lanes.
func (q Queue) Total() protocol.Amount { return q.InFlight[0] + q.InFlight[1] + q.InFlight[2] }

// Wait estimates how long the caps would hold back a transfer that joined a lane now. It is zero if the transfer fits.
//
// The lanes share the caps, and a delivery serves the lower lanes first, so their transfers count as ahead too.
// Wait cannot know about transfers that will be sent later, or that some deposits ahead will expire and spend no daily cap.
func (q Queue) Wait(lane int, amount protocol.Amount) time.Duration {
	moving := q // A transfer that cannot fit, and all behind it, are ahead only once room has come back.
	for other := range lane {
		moving.InFlight[other] = q.moving(other)
	}
	burst, daily := moving.waits(lane, amount)
	if daily > 0 {
		burst, daily = q.waits(lane, amount)
	}
	return time.Duration(min(max(burst, daily), math.MaxInt64/2))
}

// ReadAhead sets First or Fitting for a lane that carries more than its daily room, in so many transfers. valueOf returns the value
// of the first n of them. It is called about twice for each doubling of the number that fit, however many wait behind those.
func (q *Queue) ReadAhead(lane int, count uint64, valueOf func(n uint64) (protocol.Amount, error)) error {
	room := q.roomOf(lane)
	if lane == 0 || q.First[lane] > room || room >= q.Sent[lane] {
		return nil
	}
	var fitting protocol.Amount
	for fit, tooMany := uint64(0), count; fit+1 < tooMany; {
		n := min(2*fit+1, (fit+tooMany)/2)
		switch value, err := valueOf(n); {
		case err != nil:
			q.Unread[lane] = true
			return err
		case value > room:
			tooMany = n
		default:
			fit, fitting = n, value
		}
	}
	if q.Fitting[lane] = fitting; fitting == 0 {
		q.First[lane] = room + 1
	}
	return nil
}

// AtBest returns the queue as it is if no Unread lane can move. The true wait is between its Wait and that of q.
func (q Queue) AtBest() Queue {
	for lane, isUnread := range q.Unread {
		if isUnread {
			q.First[lane] = q.roomOf(lane) + 1
		}
	}
	return q
}

// WithLuck is AtBest, and also settles in a new transfer's favour what no ledger shows yet: larger transfers are delivered after it,
// and a share whose rest the contracts do not show lasts until then.
func (q Queue) WithLuck() Queue {
	q.isLucky = true
	return q.AtBest()
}

// moving returns the part of a lane's InFlight that is not known to wait for daily room.
func (q Queue) moving(lane int) protocol.Amount {
	if q.First[lane] > q.roomOf(lane) {
		return 0
	}
	return cmp.Or(q.Fitting[lane], q.InFlight[lane])
}

// roomOf returns the daily room of a lane other than the first.
func (q Queue) roomOf(lane int) protocol.Amount {
	if q.DailyRoom != nil {
		return protocol.Amount(q.DailyRoom[lane])
	}
	room := q.DailyCap - protocol.Reserve(q.DailyCap)
	for _, spent := range q.Hourly {
		room -= min(room, spent)
	}
	return room
}

// waits returns the nanoseconds for each cap.
func (q Queue) waits(lane int, amount protocol.Amount) (burst, daily float64) {
	needed := amount
	for _, ahead := range q.InFlight[:lane+1] {
		needed += ahead
	}
	short := needed - min(needed, q.BurstRoom[lane])
	burst = float64(short) / float64(max(q.BurstCap, 1)) * float64(q.Refill)
	if !q.isLucky {
		needed += q.takenByLarger(lane)
	}
	return burst, q.dailyWait(lane, q.InFlight[lane]+amount, needed)
}

// dailyWait returns nanoseconds as a float, because a queue can be longer than a Duration can express. Of what is needed, own is the lane's.
func (q Queue) dailyWait(lane int, own, needed protocol.Amount) float64 {
	limit := q.DailyCap
	if lane > 0 {
		limit -= protocol.Reserve(limit)
	}
	var spent protocol.Amount
	for _, amount := range q.Hourly {
		spent += amount
	}
	if q.DailyRoom != nil {
		room, usual := protocol.Amount(q.DailyRoom[lane]), limit-min(spent, limit)
		// A due lane's room is the rest of its share and one transfer. It goes with the delivery that completes the share.
		staysDue := q.Sent[lane] == 0 || q.Sent[lane]+q.Limits[lane] < room || q.isLucky && spent+room >= q.DailyCap
		if room > usual && staysDue && own <= room && spent+needed <= q.DailyCap {
			return 0
		}
		needed += usual - min(room, usual)
	}
	// Each full window lets the whole limit through, and leaves the same pattern of spending for the next.
	windows := (max(needed, 1) - 1) / max(limit, 1)
	needed -= windows * limit

	hours := 0
	for ; hours < windowHours && spent+needed > limit; hours++ {
		spent -= q.Hourly[windowHours-1-hours]
	}
	wait := (float64(windows)*windowHours + float64(hours)) * float64(time.Hour)
	return max(0, wait-float64(q.Now.Sub(q.Now.Truncate(time.Hour))))
}

// Outlasts reports whether a deposit would be refunded and not minted after such a wait. A zero lifetime is the default.
func Outlasts(wait, lifetime time.Duration) bool {
	return wait > 0 && wait+deliveryMargin > min(cmp.Or(lifetime, DefaultLifetime), protocol.MaxLifetime)
}

// TagOverrun returns how much of a deposit's lifetime is used up by a finality tag that is so far behind the head.
func TagOverrun(lag time.Duration) time.Duration { return max(0, lag-protocol.TagAllowance) }

// takenByLarger is how much of the daily cap the transfers in higher lanes may spend first, since they may be final earlier.
// However long their backlog, that is no more than their room, and nothing from the first transfer that cannot fit.
func (q Queue) takenByLarger(lane int) protocol.Amount {
	var taken, most protocol.Amount
	for larger := lane + 1; larger < protocol.Lanes; larger++ {
		if room, moving := q.roomOf(larger), q.moving(larger); moving > 0 {
			taken, most = taken+min(moving, room), max(most, room)
		}
	}
	return min(taken, most)
}

// LeastFirst returns the least that the first of a lane's transfers can be, given their count and their value.
func LeastFirst(limits protocol.LaneLimits, lane int, count uint64, value protocol.Amount) protocol.Amount {
	if count == 0 || lane == 0 {
		return 0
	}
	return max(limits[lane-1]+1, value-min(value, protocol.Amount(count-1)*limits[lane]))
}
