package coordinator

import (
	"slices"
	"time"

	"trestle.example/trestle/internal/chain"
)

// duty decides whether to send or to watch. Coordinators never talk: each steps in when it sees work go
// undone, and gives way when it sees its work done by another. A wrong guess costs gas or time, and no more.
type duty struct {
	patience time.Duration
	// stubbornness is how many blocks in a row a rival may beat us in before we give way.
	// Coordinators must differ in it, or two that collide could both give way.
	stubbornness int

	active   bool
	losses   int
	lastLoss uint64  // the block of the latest
	watched  []chore // oldest first
}

// chore is where a watcher could have brought the cursors, and when it first could.
type chore struct {
	reach counts
	since moment
}

func newDuty(standby bool, patience time.Duration) duty {
	if standby {
		return duty{patience: patience, stubbornness: 1}
	}
	return duty{patience: patience, stubbornness: 3, active: true}
}

// shouldSend is asked whenever there is a batch to send. A watcher holds the rival to the whole of every batch
// that it would have sent itself, so a rival cannot keep it away by delivering the oldest little in each block.
func (d *duty) shouldSend(next *batch, head chain.Header, now time.Time) bool {
	if d.active {
		return true
	}
	if len(d.watched) == 0 || !within(next.reach, d.watched[len(d.watched)-1].reach) {
		d.watched = append(d.watched, chore{next.reach, moment{now, head.Number}})
	}
	if d.watched[0].since.missedBy(head, now, d.patience) {
		d.active, d.losses, d.watched = true, 0, nil
	}
	return d.active
}

// observe notes the inbox's cursors.
func (d *duty) observe(cursors counts) {
	d.watched = slices.DeleteFunc(d.watched, func(c chore) bool { return within(c.reach, cursors) })
}

// won notes that one of our batches was carried out.
func (d *duty) won(block uint64) {
	if block > d.lastLoss+1 {
		d.losses = 0
	}
}

// lost notes that a rival did all that our newest batch to land was to do.
func (d *duty) lost(block uint64) {
	if block != d.lastLoss {
		d.losses, d.lastLoss = d.losses+1, block
	}
	if d.losses >= d.stubbornness {
		d.active = false
	}
}

// moment is a time by our clock, and the destination's height then.
type moment struct {
	time   time.Time
	height uint64
}

// missedBy reports that head was made long enough after the moment to include what was sent then.
func (m moment) missedBy(head chain.Header, now time.Time, grace time.Duration) bool {
	byItsClock := head.Number > m.height && time.Unix(int64(head.Time), 0).Sub(m.time) >= grace
	// If the ledger's clock runs behind ours, its timestamps would never show it.
	byOurClock := head.Number >= m.height+3 && now.Sub(m.time) >= 5*grace
	return byItsClock || byOurClock
}
