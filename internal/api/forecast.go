package api

import (
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/protocol"
)

const (
	// relayTime is from finality until a coordinator's transaction is in the destination's pool.
	relayTime = 1500 * time.Millisecond
	// burstRefill is the contracts' time to refill an empty burst bucket.
	burstRefill = 40 * time.Second
)

// forecast tells when one direction will deliver, if the ledgers keep their pace.
type forecast struct {
	chain.Flow
	source, destination pace
	stopped             bool // by something that no clock tells the end of
	now                 time.Time
}

type pace struct {
	last time.Time // the newest block's
	gap  time.Duration
}

func (s *server) forecast(direction protocol.Direction, tips index.Tips) forecast {
	source := index.SourceOf(direction)
	paceOf := func(side index.Side) pace { return pace{index.Clock(tips[side].Time), s.store.Trail(side).BlockTime()} }
	inbox := tips[source.Other()].State
	return forecast{
		Flow: tips.Flow(direction), source: paceOf(source), destination: paceOf(source.Other()), now: s.now(),
		stopped: inbox.Paused || inbox.TokenStopped || s.behind() != nil || s.ballots[source].signing() < int(inbox.Threshold),
	}
}

// delivery returns when a transfer that is in an outbox should be consumed, or zero if that cannot be foreseen.
func (f forecast) delivery(t client.Transfer) time.Time {
	if t.Reason == client.ForRepair {
		return time.Time{}
	}
	return f.after(t.Source.Confirmations.Need-t.Source.Confirmations.Have, t.ID.Lane, f.InFlight(t.ID.Lane), t.Reason == client.ForCap)
}

// after returns the first block of the destination that can follow so many more of the source. If capped, the lane
// must also have room for a backlog.
func (f forecast) after(blocks uint64, lane int, backlog protocol.Amount, capped bool) time.Time {
	if f.stopped || f.source.gap == 0 || f.destination.gap == 0 {
		return time.Time{}
	}
	ready := f.source.last.Add(time.Duration(blocks)*f.source.gap + relayTime)
	if caps := f.Destination.Allowance; capped {
		if daily := caps.DailyLeft; uint64(backlog)+min(uint64(lane), 1)*caps.DailyCap/10 > daily { // Lanes 1 and 2 may not use the last tenth.
			return time.Time{}
		}
		short := float64(backlog-min(backlog, f.Room(lane))) / float64(caps.BurstCap)
		ready = later(ready, f.now.Add(time.Duration(short*float64(burstRefill))))
	}
	ready = later(ready, f.now)
	return ready.Add(f.destination.gap - ready.Sub(f.destination.last)%f.destination.gap)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
