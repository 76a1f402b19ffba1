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
	q.unexplained, q.proven = max(q.unexplained, now.Sub(since).Truncate(time.Second)), max(q.proven, shownAt.Sub(since))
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
