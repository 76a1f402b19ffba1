package coordinator

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

const (
	// probation is in blocks. See failover.lost.
	probation = 64
	// crowding is in blocks. See failover.yield.
	crowding = 16
	// secondThoughts is the patience that a rival gains by winning a race, on a ledger whose blocks are at most that far
	// apart. P5 has no room for it where they are slower.
	secondThoughts = 3 * time.Second
	// maxLateness is how long a block may take to be built and to reach us. If every block seems to take longer, our
	// clock is ahead. A standby waits that much longer at worst, which P5 must have room for.
	maxLateness = 3 * time.Second
)

// failover decides whether this coordinator is active or on standby. Coordinators never talk to each other. A standby
// takes over when work stays undelivered, and an active one steps down when a rival keeps delivering first. A wrong
// decision costs only gas or time.
type failover struct {
	patience time.Duration
	// maxLosses is how many consecutive blocks a rival may win before this coordinator steps down. It must differ
	// between coordinators, or two that collide could both step down.
	maxLosses int

	active                        bool
	losses                        int
	lastLoss                      uint64    // the block in which a rival last won
	steppedDownAt, probationUntil uint64    // blocks
	crowdedUntil, distrustUntil   uint64    // blocks
	watched                       []dueWork // oldest first
	// isUntried means that nothing has been sent since the takeover, and wasRefused that the inbox has refused
	// an attempt. Whatever did that has probably held the rival up too.
	isUntried, wasRefused bool
	// wasShutOut is about the last block in which it gave way.
	wasShutOut bool
	// leftToLaggard is that block, if the rival did not keep pace in it and this coordinator could.
	leftToLaggard common.Hash
	// share is the work that the rival did in that block, and fullGas the gas that the block used, until judge has seen
	// them. Before the block waryUntil, it gives way to nobody.
	share, fullGas, waryUntil uint64
	firstLook
	lookout lookout
	// base is how far the rival should have come by the head, and due how far by the block after it. pace is that block's share.
	base, due, pace counts
}

// dueWork records how far the rival should advance the cursors, when that was signed, and when the Slot allowed it.
type dueWork struct {
	reach counts
	ready time.Time
	since moment
}

func newFailover(standby bool, patience time.Duration) failover {
	if standby {
		return failover{patience: patience, maxLosses: 1}
	}
	return failover{patience: patience, maxLosses: 3, active: true}
}

// expect records the work that a standby holds its rival to: planned is how far the standby would take each lane in the
// next block, and deliverable how far the signatures and the caps allow.
//
// If a lane's backlog needs several blocks, each block's share is added to the last one's, and not to the cursor. A rival
// that is too slow therefore falls further behind with every block, whatever its pace. An eighth of each share is
// forgiven, because a healthy rival's batches do not end exactly where ours would.
func (f *failover) expect(cursors, planned, deliverable counts, ready time.Time, since moment) {
	for lane, cursor := range cursors {
		share := planned[lane] - cursor
		if planned[lane] < deliverable[lane] {
			share -= share / 8
		}
		f.due[lane], f.pace[lane] = min(max(f.base[lane], cursor)+share, deliverable[lane]), share
	}
	if !within(f.due, cursors) && (len(f.watched) == 0 || !within(f.due, f.watched[len(f.watched)-1].reach)) {
		f.watched = append(f.watched, dueWork{f.due, ready, since})
	}
}

// postpone moves the deadlines of the work that became ready after a time.
func (f *failover) postpone(after, until time.Time) {
	for i := range f.watched {
		if w := &f.watched[i]; w.ready.After(after) && w.since.time.Before(until) {
			w.since.time = until
		}
	}
}

// standAside takes each new head, with what others delivered in it if this coordinator was away until then. Whoever has
// taken over keeps the job, since a race for it would fill blocks with copies. Nothing is known yet of that rival's pace,
// so it is left the next block only while at most twice as much is waiting.
func (f *failover) standAside(delivered uint64) {
	if f.firstLook = (firstLook{credit: 2 * delivered, unwatched: max(f.unwatched-1, 0)}); delivered > 0 {
		f.active, f.unwatched = false, unwatchedHeads
	}
}

// check makes this coordinator active if the rival has missed a deadline, or failed the first look.
// The slack is added to the patience.
func (f *failover) check(head ethrpc.Header, waiting uint64, now time.Time, slack time.Duration) {
	lags := (f.credit > 0 && waiting > f.credit) || f.leftFor > f.patience
	if lags || (len(f.watched) > 0 && f.watched[0].since.missedBy(head, now, f.patience+slack)) {
		if f.takeOver(head.Number); f.hasJustLost(head.Number) {
			f.distrustUntil = head.Number + probation
		}
	}
}

func (f *failover) takeOver(block uint64) {
	f.active, f.losses, f.isUntried, f.wasRefused = true, 0, true, false
	if f.hasJustLost(block) {
		f.probationUntil = block + probation
	}
	f.forget()
}

func (f *failover) hasJustLost(block uint64) bool {
	return f.steppedDownAt != 0 && block < f.steppedDownAt+probation
}

// observe takes a new head. It forgets the work that the cursors have passed, and that of the lanes which have used up
// the caps, since the rival may share the room among them in another way than we would.
func (f *failover) observe(cursors counts, capped [protocol.Lanes]bool) {
	for lane, isCapped := range capped {
		if isCapped {
			f.due[lane], f.pace[lane] = 0, 0
			for i := range f.watched {
				f.watched[i].reach[lane] = 0
			}
		}
	}
	f.base = f.due
	f.watched = slices.DeleteFunc(f.watched, func(w dueWork) bool { return within(w.reach, cursors) })
}

// skip adds the share of blocks that this standby never saw as the head, since the rival could still use them.
// More than two are rather a ledger that is catching up.
func (f *failover) skip(blocks uint64) {
	for lane, share := range f.pace {
		f.due[lane] += min(blocks, 2) * share
	}
}

// forget drops all deadlines. A pause, a repair or a reorg makes the rival start again too. A change of the signers may
// also cost a healthy rival a block, but P5 has no room to wait for another and find out.
func (f *failover) forget() { f.watched, f.base, f.due, f.pace = nil, counts{}, counts{}, counts{} }

// won records that one of our batches succeeded.
func (f *failover) won(block uint64) {
	if block > f.lastLoss+1 {
		f.losses = 0
	}
}

// lost records that a rival has done our work in a block.
//
// A slow rival could win one race after each takeover, and so be granted the patience again and again. One that has
// failed soon after we stepped down is therefore on probation, during which only a second block in a row counts as a loss.
func (f *failover) lost(block uint64) {
	if block == f.lastLoss {
		return
	}
	if block < f.probationUntil && block != f.lastLoss+1 {
		f.lastLoss = block
		return
	}
	f.losses, f.lastLoss = f.losses+1, block
	if f.losses >= f.maxLosses {
		f.active, f.steppedDownAt = false, block
	}
}

// yield records that a block with deliveries had no room for all of ours. Sending the same entries as a rival only takes
// space from it, so for a while a rival may stay a block behind, as long as it keeps the backlog from growing.
func (f *failover) yield(block uint64) { f.crowdedUntil = block + crowding }

// giveWay steps down at once, because a rival has done much of the work in a block that had no room for all of ours.
// If that block had next to none of ours, the rival may have filled it, and then coming first would gain nothing.
func (f *failover) giveWay(full ethrpc.Header, share uint64, wasShutOut bool) {
	if full.Number >= f.waryUntil {
		f.active, f.steppedDownAt, f.share, f.fullGas, f.wasShutOut = false, full.Number, share, full.Gas, wasShutOut
	}
}

// judge follows a takeover by a coordinator that can keep up, with what the rival delivered in the head. One that works
// only in the blocks in which we compete could otherwise have us give up every other block. So could one that
// lags although the head had room. That is measured against a block that was full, since gas may not be what limits them.
func (f *failover) judge(head ethrpc.Header, delivered, traffic uint64) {
	if delivered < f.share/4*3 || (delivered < traffic && head.Gas < f.fullGas/8*7) {
		f.waryUntil = head.Number + probation
	}
	f.share, f.fullGas = 0, 0
}

// ledgerClock tells the time of the destination's blocks by our own clock, which may be set wrong.
type ledgerClock struct {
	// lateness is how long after its timestamp each of the last heads was seen.
	lateness [64]time.Duration
	heads    int // that have been seen
}

func (c *ledgerClock) observe(head ethrpc.Header, seen time.Time) {
	pushSample(c.lateness[:], seen.Sub(time.Unix(int64(head.Time), 0)), c.heads == 0)
	c.heads++
}

// local returns the header with the timestamp that our clock would have given it.
func (c *ledgerClock) local(head ethrpc.Header) ethrpc.Header {
	least := slices.Min(c.lateness[:])
	head.Time += uint64((least - min(max(least, 0), maxLateness)) / time.Second)
	return head
}

// rounding returns how much too late the timestamps of local can be, since they are in whole seconds.
func (c *ledgerClock) rounding() time.Duration {
	return -min(slices.Min(c.lateness[:]), 0) % time.Second
}

// moment is a local time together with the destination's height at that time.
type moment struct {
	time   time.Time
	height uint64
}

// missedBy reports whether head was produced late enough to have included a transaction sent at that moment.
func (m moment) missedBy(head ethrpc.Header, now time.Time, grace time.Duration) bool {
	byItsClock := head.Number > m.height && time.Unix(int64(head.Time), 0).Sub(m.time) >= grace
	// A ledger that is catching up stamps its blocks in the past, so elapsed local time counts too.
	byOurClock := head.Number >= m.height+3 && now.Sub(m.time) >= 5*grace
	return byItsClock || byOurClock
}
