package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"
)

// The database's clock can be wrong for a while, in either direction. Nothing in this file outlasts its correction.

const (
	// smallStep is how far the clock can go back before a new era begins.
	smallStep = time.Second
	// mostAhead is how far a stored time can be ahead of every clock before it counts as wrong.
	mostAhead = time.Minute
)

// Until clockMigration, events' numbers were the highest time that had been seen.
var clockMigration = migration{
	fill: func(t *session) error {
		t.state.Latest = max(t.state.Newest.Created, t.state.LastEvent)
		return nil
	},
}

// SetLedgerTime gives the time of a recent block, which is a second opinion on the database's clock.
func (s *Store) SetLedgerTime(at time.Time) { s.ledgerTime.Store(at.UnixMicro()) }

// errClockUnconfirmed means that the database's clock and the replica's have parted, and no block has shown yet which is right.
var errClockUnconfirmed = errors.New("the database's clock differs from this replica's by over a minute, and no new block says which is right")

// ownClock is a time that a ledger has confirmed, carried forward by the monotonic clock, which nobody sets.
type ownClock struct {
	sync.Mutex
	time, confirmedAt time.Time
	// partedAt is since when the database's clock has differed from it, or zero.
	partedAt time.Time
}

func (c *ownClock) now() time.Time { return c.time.Add(time.Since(c.confirmedAt)) }

func isNear(a, b time.Time) bool { return a.Sub(b).Abs() <= mostAhead }

// ConfirmClock takes the times of both ledgers' newest blocks. One ledger can confirm a clock, and it takes both to overrule it.
// They do that only if they are ahead, since old blocks may just be those of a node that lags.
func (s *Store) ConfirmClock(ashgrove, brindle time.Time) {
	c, now := &s.ownClock, time.Now()
	c.Lock()
	defer c.Unlock()
	wall := now.Round(0)
	for _, one := range [...]time.Time{wall, c.now()} {
		if isNear(one, ashgrove) || isNear(one, brindle) {
			c.time, c.confirmedAt = one, now
			return
		}
	}
	if earlier := slices.MinFunc([]time.Time{ashgrove, brindle}, time.Time.Compare); earlier.After(wall) && earlier.After(c.now()) {
		c.time, c.confirmedAt = earlier, now
	}
}

// trueTime returns the time of the replica's own clock if that overrules the database's, and otherwise 0.
// It is unconfirmed until a block has been read since they parted, because a machine that was suspended looks the same.
func (t *session) trueTime() (at int64, unconfirmed error) {
	c := &t.store.ownClock
	c.Lock()
	defer c.Unlock()
	if c.confirmedAt.IsZero() || isNear(c.now(), timeOf(t.now)) {
		c.partedAt = time.Time{}
		return 0, nil
	} else if c.partedAt = cmp.Or(c.partedAt, time.Now()); c.confirmedAt.Before(c.partedAt) {
		return c.now().UnixMicro(), errClockUnconfirmed
	}
	return c.now().UnixMicro(), nil
}

// today is the day of the limits. A database whose clock jumps opens no other.
func (t *session) today() int64 {
	at, _ := t.trueTime() // If the replica's clock has stood still, it names a day that it has seen.
	return dayOf(cmp.Or(at, t.now))
}

// earliest is a time that has come by both the database's clock and the ledger's.
func (t *session) earliest() int64 { return min(t.now, cmp.Or(t.store.ledgerTime.Load(), t.now)) }

// longerAgoThan returns the time that is a retention ago by both, so a clock that jumps deletes nothing early.
func (t *session) longerAgoThan(retention time.Duration) int64 {
	return t.earliest() - retention.Microseconds()
}

// era is the payments from one on, until the clock next went back. Within it, their times rise with their Seqs.
type era struct {
	First int64
	// Offset is added to its pages' times, so that the times of all pages rise with their numbers.
	Offset int64
}

// lagOf returns what is to be added to the time of the next payment, so that it comes after the last one of its era.
func (t *session) lagOf(created int64) int64 {
	s := &t.state
	back := s.Newest.Created - created
	if back > smallStep.Microseconds() {
		s.Eras = append(s.Eras, era{First: s.Newest.Seq + 1, Offset: s.offset() + back + 1})
		return 0
	}
	s.MostLag = max(s.MostLag, back+1)
	return max(back+1, 0)
}

func (s *state) offset() int64 {
	if len(s.Eras) == 0 {
		return 0
	}
	return s.Eras[len(s.Eras)-1].Offset
}

// stretch is the part of a span that lies in one era.
type stretch struct {
	span
	offset int64
}

// stretches divides a span, in order of Seqs.
func (s *state) stretches(within span) (all []stretch) {
	var current era
	for _, next := range append(s.Eras[:len(s.Eras):len(s.Eras)], era{First: math.MaxInt64}) {
		if part := (span{max(within.first, current.First), min(within.last, next.First-1)}); part.first <= part.last {
			all = append(all, stretch{part, current.Offset})
		}
		current = next
	}
	return all
}

// pruneEras forgets the eras whose pages are gone.
func (t *session) pruneEras(int64) (bool, error) {
	if len(t.state.Eras) < 2 {
		return false, nil
	}
	first, err := column[int64](t, "SELECT number FROM gateway_pages ORDER BY number LIMIT 1")
	for err == nil && len(t.state.Eras) > 1 && (len(first) == 0 || t.state.Eras[1].First <= first[0]*pageSize) {
		t.state.Eras = t.state.Eras[1:]
	}
	return false, err
}

// datedColumns are the stored times that something waits for, or counts a retention from.
var datedColumns = []struct{ table, key, column string }{
	{"gateway_verdicts", "seq", "due"}, {"gateway_events", "last", "created"}, {"gateway_pages", "number", "ended"}, {"gateway_progress", "number", "ended"},
	{"gateway_entries", "number", "sealed"}, {"gateway_costs", "block", "created"}, {"gateway_holdings", "block", "created"},
}

// redate brings some of the times that a clock stored while it was ahead back to the present. It reports whether there may be more.
func (t *session) redate() (hasMore bool, _ error) {
	const atOnce = 4_096
	now := max(t.now, t.store.ledgerTime.Load())
	limit := max(now, time.Now().UnixMicro()) + mostAhead.Microseconds()
	if t.state.Latest <= limit {
		return false, nil
	}
	for _, c := range datedColumns {
		keys, err := column[int64](t, fmt.Sprintf("SELECT %s FROM %s WHERE %s > $1 AND %[3]s <> 0 LIMIT $2", c.key, c.table, c.column), limit, atOnce)
		if err != nil {
			return false, err
		}
		if len(keys) > 0 {
			to := now
			if c.column == "due" { // It goes by the leader's clock.
				to = 1
			}
			t.exec(fmt.Sprintf("UPDATE %s SET %s = $2 WHERE %s = ANY($1)", c.table, c.column, c.key), keys, to)
		}
		if len(keys) == atOnce {
			return true, nil
		}
	}
	t.state.Latest, t.state.RecoveredAt = now, min(t.state.RecoveredAt, now)
	return false, nil
}
