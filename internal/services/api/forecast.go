package api

import (
	"context"
	"errors"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// relayTime is the usual time from finality until a coordinator's transaction is in the destination's mempool.
const relayTime = 1500 * time.Millisecond

// forecast estimates one direction's delivery times, assuming that block times stay as they are.
type forecast struct {
	bridge.DirectionStatus
	queue       transfer.Queue
	conditions  conditions
	source      index.History
	destination pace
	now         time.Time
}

type pace struct {
	last time.Time // the time of the newest block
	gap  time.Duration
}

func (s *server) forecast(direction protocol.Direction, tips index.Tips) forecast {
	source := direction.Source()
	status, inbox := tips.Status(direction), tips[source.Other()]
	caps := inbox.State.Caps()
	queue := transfer.Queue{DailyCap: caps.Daily, BurstCap: caps.Burst, Refill: caps.Refill, Hourly: inbox.State.Hourly, Now: index.Clock(inbox.Time)}
	queue.DailyRoom = inbox.State.Allowance.DailyRoom[:]
	for lane := range protocol.Lanes {
		queue.InFlight[lane], queue.BurstRoom[lane] = status.InFlight(lane), protocol.Amount(inbox.State.Allowance.BurstRoom[lane])
	}
	queue.Sent, queue.Limits = queue.InFlight, inbox.State.Limits()
	for lane, sent := range tips[source].State.Outbox {
		queue.First[lane] = transfer.LeastFirst(inbox.State.Limits(), lane, sent.Count-min(sent.Count, inbox.State.Cursors[lane].Count), queue.InFlight[lane])
	}
	return forecast{
		DirectionStatus: status, queue: queue, conditions: s.conditions(direction), source: s.store.History(source), now: s.now(),
		destination: pace{queue.Now, s.store.History(source.Other()).BlockTime()},
	}
}

// readAhead tells a forecast how far each lane can move, where that matters.
func (s *server) readAhead(ctx context.Context, direction protocol.Direction, f *forecast) error {
	for lane, cursor := range f.Destination.Cursors {
		sent := f.Source.Outbox[lane].Count
		err := f.queue.ReadAhead(lane, sent-min(sent, cursor.Count), func(n uint64) (value protocol.Amount, err error) {
			var isKnown bool
			err = s.read(ctx, func(snapshot *index.Snapshot) (err error) {
				value, isKnown, err = snapshot.ValueBefore(direction.Source(), lane, cursor.Count+n+1)
				return err
			})
			if err == nil && !isKnown {
				err = behindError(errors.New("a reorg has just changed the transfers in flight"))
			}
			return value - min(value, protocol.Amount(cursor.Value.Uint64())), err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// delivery returns when a queued transfer should be delivered, or zero if that cannot be predicted. It counts from the
// transfer's finality and not from now, so the estimate does not drift when a delivery is overdue.
func (f forecast) delivery(t *transfer.Transfer) time.Time {
	if t.Reason == transfer.ForRepair || f.source.BlockTime() == 0 {
		return time.Time{}
	}
	final := f.source.FinalAt(f.Source.Finality(), t.ID.Lane, t.Source.Block, t.Source.Time)
	at := f.after(final, t.ID.Lane, f.InFlight(t.ID.Lane), t.Reason == transfer.ForCap)
	if f.now.Sub(at) > lateAfter {
		return time.Time{}
	}
	return at
}

// quote returns when a transfer that is sent now should be delivered, or zero if that cannot be predicted.
func (f forecast) quote(lane int, amount protocol.Amount) time.Time {
	if f.source.BlockTime() == 0 {
		return time.Time{}
	}
	tip := f.source.Tip()
	final := later(f.source.FinalAt(f.Source.Finality(), lane, tip.Number+1, index.Clock(tip.Time)), f.now)
	// The new transfer is assumed to be as late as those ahead of it are now.
	overdue := max(0, f.conditions.unexplained-relayTime-f.destination.gap)
	return f.after(final.Add(overdue), lane, f.InFlight(lane)+amount, !f.Fits(amount))
}

// after returns the time of the first destination block that can deliver a transfer which becomes final at the given time. If
// capped is set, the caps must also have refilled enough for the backlog.
func (f forecast) after(final time.Time, lane int, backlog protocol.Amount, capped bool) time.Time {
	gap := f.destination.gap
	if !f.conditions.predictable() || gap == 0 {
		return time.Time{}
	}
	ready := final.Add(relayTime)
	if caps := f.Destination.Allowance; capped {
		if uint64(backlog) > caps.DailyRoom[lane] {
			return time.Time{}
		}
		short := float64(backlog-min(backlog, f.queue.BurstRoom[lane])) / float64(f.queue.BurstCap)
		ready = later(ready, f.now.Add(time.Duration(short*float64(f.queue.Refill))))
	}
	sinceBlock := (ready.Sub(f.destination.last)%gap + gap) % gap
	return ready.Add(gap - sinceBlock)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
