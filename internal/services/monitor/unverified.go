package monitor

import (
	"context"
	"fmt"
	"math/big"
	"slices"
	"time"

	"trestle.example/trestle/internal/services/monitor/judge"
)

// defaultCapDivisor gives the part of its daily cap that an inbox may consume beyond what the source's node shows, unless
// max_unverified is set. An honest bridge that runs at its cap takes an hour to deliver so much.
const defaultCapDivisor = 25

// Standstill is for how long the monitor has seen a node fail to vouch for the other inbox, and when that node last answered.
type Standstill struct {
	For time.Duration `json:"for"`
	At  time.Time     `json:"at"`
}

// Resume is an end's last resume, and what its inbox had consumed by then. The admin has vouched for that much.
type Resume struct {
	Block    uint64       `json:"block"`
	Consumed judge.Values `json:"consumed"`
}

// Vouched is what an inbox's source was last seen to have sent, and to have made final.
type Vouched struct {
	Sent  judge.Values `json:"sent"`
	Final judge.Values `json:"final"`
}

// readResume notes a new resume. Where that block's state is gone, the admin has vouched for no lane that has moved since.
func (f *follower) readResume(ctx context.Context) {
	resume, cursors := Resume{Block: f.state.ResumedAt}, f.state.Cursors
	hasMoved := func(cursor judge.Tally) bool { return cursor.Block >= resume.Block }
	if resume.Block > 0 && slices.ContainsFunc(cursors[:], hasMoved) {
		if before, err := f.sampleAt(ctx, resume.Block-1); err == nil {
			cursors = before.cursors
		}
	}
	for lane, cursor := range cursors {
		if !hasMoved(cursor) {
			resume.Consumed[lane] = slices.MinFunc([]*big.Int{cursor.Value, f.state.Cursors[lane].Value}, (*big.Int).Cmp) // A repair can share the block.
		}
	}
	f.bookmark.Resume = resume
}

// noteVouched remembers the source's sums for a restart that finds its node down. A monitor that has never read the source
// can only count from the first cursors that it sees.
func (w *watcher) noteVouched() {
	switch source := w.lookup.source.outbox; {
	case source != nil && source.Tagged: // A tag passes minutes of traffic at once, and not at the same moment on every node.
		w.bookmark.Vouched = Vouched{judge.ValuesOf(source.Tip), judge.ValuesOf(source.Tip)}
	case source != nil:
		w.bookmark.Vouched = Vouched{judge.ValuesOf(source.Tip), judge.ValuesOf(source.Final)}
	case w.bookmark.Vouched == Vouched{}:
		w.bookmark.Vouched = Vouched{judge.ValuesOf(w.state.Cursors), judge.ValuesOf(w.state.Cursors)}
	}
}

// beyond returns what the inbox has consumed beyond some sums of its source, since its last resume.
func (w *watcher) beyond(source judge.Values) *big.Int {
	return judge.ValuesOf(w.state.Cursors).Beyond(source, w.bookmark.Resume.Consumed)
}

func (w *watcher) unverified() *big.Int { return w.beyond(w.bookmark.Vouched.Final) }

// limitUnverified bounds a theft that no block of the source can prove yet. The monitor has been running throughout the last watched.
//
// SECURITY: a source that has halted, and a node that is down or far behind, all hide a theft, and a thief may have caused any of them.
func (m *Monitor) limitUnverified(w *watcher, watched time.Duration, now time.Time) {
	w.noteVouched()
	source := m.watchers[w.side.Other()]
	if w.outbox == nil || (source.outbox == nil && source.blindness(now, blindGrace) == nil) {
		return // The monitor is starting, and a remembered finding stands.
	}
	value, limit, rule := w.unverified(), m.config.MaxUnverified, "max_unverified is"
	still, wait := &source.bookmark.Standstill, time.Duration(0)
	if limit == 0 {
		value, limit, rule = w.beyond(w.bookmark.Vouched.Sent), w.status.Caps().Daily/defaultCapDivisor, "the default limit is"
		// Honest deliveries mean that the source has moved on. The node gets this long to show that.
		wait = source.settings.MaxHeadAge.Duration
	}
	if still.For += watched; value.Cmp(new(big.Int).SetUint64(uint64(limit))) <= 0 {
		still.For = 0
		m.incidents.Clear(w.side, judge.Unverified)
	} else if still.For >= wait && !w.state.Paused {
		m.raise(w.state.Finding(w.side, judge.Unverified, fmt.Sprintf("The %s has consumed %s that the monitor's %s node cannot vouch for, and %s %s.",
			w.side.Contract(), judge.Dollars(value), source.side, rule, limit)), now)
	}
}
