package api

import (
	"cmp"
	"context"
	"slices"
	"time"

	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// measurement is one reading of all backlogs. Requests share it, so that reporting health seldom needs a database query.
type measurement struct {
	takenAt time.Time
	tips    index.Tips
	queues  [2]queue // by source
}

// queue summarises the backlogs of one direction, as of the indexed blocks.
type queue struct {
	// oldest is how long ago the oldest undelivered transfer became final, and unexplained is the same without the time for
	// which a cap held its lane.
	oldest, unexplained time.Duration
	// proven is the part of unexplained that the destination's blocks show. After its newest block, a ledger that has stopped
	// and nodes that lag look alike.
	proven           time.Duration
	capped, diverged bool
	// mayLag means that the destination has delivered entries which the source's nodes may just not have yet.
	mayLag bool
	// lacks is what keeps the destination's custodian from crediting the oldest transfer of a lane.
	lacks transfer.Reason
	// mayBeLonger means that a transfer may have become final long before the replica saw that, and so may be late already.
	mayBeLonger bool
	// atWorst is what unexplained would be if no cap held a lane in the blocks whose state the replica lacks.
	atWorst time.Duration
	// cappedAt has the destination's last block at which a cap was seen to hold each lane.
	cappedAt [protocol.Lanes]*index.Summary
}

// measure reads the backlogs. If that fails, the previous measurement is kept and soon counts as stale.
func (s *server) measure(ctx context.Context) {
	now := s.now()
	m, last := &measurement{takenAt: now}, cmp.Or(s.measured.Load(), &measurement{})
	err := s.read(ctx, func(snapshot *index.Snapshot) error {
		m.tips = snapshot.Tips
		for _, source := range protocol.Sides {
			q := &m.queues[source]
			q.cappedAt = last.queues[source].cappedAt
			for lane := range protocol.Lanes {
				backlog, err := snapshot.Backlog(source, lane)
				if err != nil {
					return err
				}
				if leap := s.ledgers[source].leapOver(backlog.Block); leap != nil {
					backlog.Since = later(backlog.Since, leap.seenAt)
					q.mayBeLonger = q.mayBeLonger || (now.Sub(leap.seenAt) <= stalledAfter && now.Sub(leap.after) > lateAfter)
				}
				q.mayBeLonger = q.mayBeLonger || backlog.MayBeEarlier && now.Sub(backlog.Since) <= stalledAfter
				if last.takenAt.IsZero() {
					q.cappedAt[lane] = lastCapped(s.store.History(source.Other()), source.Other(), lane, backlog)
				}
				q.add(backlog, snapshot.Tips, source, lane, now, s.store.History(source.Other()))
			}
		}
		return nil
	})
	if err == nil {
		s.measured.Store(m)
	}
}

// measureIfOvertaken measures again if a transfer was late at the last measurement, and a newer block may have delivered it.
func (s *server) measureIfOvertaken(ctx context.Context, tips index.Tips) {
	m := s.measured.Load()
	if m != nil && slices.ContainsFunc(protocol.Sides[:], func(source protocol.Side) bool {
		return m.queues[source].oldest > lateAfter && m.tips[source.Other()].Totals.Inbox != tips[source.Other()].Totals.Inbox
	}) {
		ctx, cancel := context.WithTimeout(ctx, measureEvery)
		defer cancel()
		s.measure(ctx)
	}
}

func (q *queue) add(backlog index.Backlog, tips index.Tips, source protocol.Side, lane int, now time.Time, destination index.History) {
	q.diverged, q.mayLag = q.diverged || backlog.Diverged, q.mayLag || backlog.MayLag
	if backlog.Since.IsZero() {
		return
	}
	inbox, shownAt := tips[source.Other()].State, index.Clock(tips[source.Other()].Time)
	now = later(now, shownAt)
	age := now.Sub(backlog.Since).Truncate(time.Second)
	room, lacks := tips[source.Other()].RoomFor(source.Other(), lane, backlog.First, backlog.HasExpired)
	q.oldest, q.lacks = max(q.oldest, age), cmp.Or(q.lacks, lacks)

	// The burst cap refills between deliveries, so the first transfer often fits while the cap sets the pace. A bucket
	// that is over half spent shows that. A large backlog does not: if nobody relays, the bucket fills up and stays full.
	caps := inbox.Allowance
	throttled := caps.BurstRoom[0] < caps.Limits.Burst/2 && (backlog.Value > room || age > lateAfter) &&
		movedOrHeld(destination, lane, backlog.First, now.Add(-stalledAfter))
	if !backlog.Diverged && (backlog.First > room || throttled) {
		q.capped, q.cappedAt[lane] = true, tips[source.Other()]
		return
	}
	since := backlog.Since
	if last := q.cappedAt[lane]; last != nil {
		if freed := index.Clock(cmp.Or(destination.At(last.Number+1), last).Time); freed.After(since) {
			q.capped, since = true, freed
		}
	}
	q.atWorst = max(q.atWorst, now.Sub(since).Truncate(time.Second))
	since = later(since, lastUnseenHold(destination, source.Other(), lane, backlog))
	q.unexplained, q.proven = max(q.unexplained, now.Sub(since).Truncate(time.Second)), max(q.proven, shownAt.Sub(since))
}

// hangsOnUnseenCaps reports whether blocks whose state the replica lacks decide if a transfer is late, or has stalled.
func (q queue) hangsOnUnseenCaps() bool {
	return q.unexplained <= lateAfter && q.atWorst > lateAfter || q.unexplained <= stalledAfter && q.atWorst > stalledAfter
}

// lastUnseenHold returns the end of the last gap in the history's states in which a cap may have held a lane. It is zero if
// there is none in the last stalledAfter.
func lastUnseenHold(destination index.History, inbox protocol.Side, lane int, backlog index.Backlog) time.Time {
	after := destination.Tip()
	for _, before := range slices.Backward(destination) {
		if after == nil || after.State == nil || index.Clock(destination.Tip().Time).Sub(index.Clock(after.Time)) > stalledAfter {
			return time.Time{}
		}
		if before.State == nil {
			continue
		}
		isGap := after.Number > before.Number+1 && index.Clock(after.Time).Sub(index.Clock(before.Time)) > maxMeasurementAge
		if isGap && mayHaveHeld(before, after, inbox, lane, backlog) {
			break
		}
		after = before
	}
	if after == nil {
		return time.Time{}
	}
	return index.Clock(after.Time)
}

// mayHaveHeld reports whether a cap can have held a lane between two states. Only deliveries and lower limits take room.
func mayHaveHeld(before, after *index.Summary, inbox protocol.Side, lane int, backlog index.Backlog) bool {
	var spent protocol.Amount
	for each, was := range before.Totals.Inbox {
		spent += max(after.Totals.Inbox[each].Value, was.Value) - was.Value
	}
	caps := before.State.Allowance
	room, _ := before.RoomFor(inbox, lane, backlog.First, backlog.HasExpired)
	if caps.Limits != after.State.Allowance.Limits { // A lowered cap can since have regained only what had been spent.
		lowered, _ := after.RoomFor(inbox, lane, backlog.First, backlog.HasExpired)
		regained := protocol.Amount(caps.Limits.Burst - min(caps.Limits.Burst, caps.BurstRoom[0]))
		for _, hour := range before.State.Hourly {
			regained += hour
		}
		room = min(room, lowered-min(lowered, regained))
	}
	burst := min(caps.Limits.Burst, after.State.Allowance.Limits.Burst)
	return backlog.First+spent > room || spent > 0 && min(caps.BurstRoom[0], burst) < burst/2+uint64(spent)
}

// lastCapped is a queue's cappedAt for a replica that has just started. Of blocks that it has missed, it takes the last.
func lastCapped(destination index.History, inbox protocol.Side, lane int, backlog index.Backlog) *index.Summary {
	var freed *index.Summary
	for _, summary := range slices.Backward(destination) {
		if summary.State == nil {
			continue
		}
		if room, _ := summary.RoomFor(inbox, lane, backlog.First, backlog.HasExpired); backlog.First > room {
			if freed != nil && freed.Number > summary.Number+1 {
				return freed
			}
			return summary
		}
		freed = summary
	}
	return nil
}

// movedOrHeld reports whether a lane has made a delivery since a time, or has lacked the room for its first transfer. If not,
// other lanes have spent the bucket, and it is not what this one waits for.
func movedOrHeld(destination index.History, lane int, first protocol.Amount, since time.Time) bool {
	for _, summary := range slices.Backward(destination) {
		if summary.Totals.Inbox[lane].Count != destination.Tip().Totals.Inbox[lane].Count {
			return true
		}
		if index.Clock(summary.Time).Before(since) {
			return false
		}
		if summary.State != nil && summary.State.Room(lane) < first {
			return true
		}
	}
	return true // The history is too short to tell.
}
