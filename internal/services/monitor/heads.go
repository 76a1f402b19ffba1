package monitor

import (
	"context"
	"fmt"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
)

const (
	// maxHeadWait is how long a step waits for what it has asked of a ledger's head.
	maxHeadWait = 3 * time.Second
	// Reading a head takes dozens of requests. A node that has spoiled quickTries reads in a row is asked only once in each headRest.
	quickTries = 3
	headRest   = 500 * time.Millisecond
)

// spoiledReads counts the reads in a row in which a node named its head, and then failed to show it.
type spoiledReads struct {
	count int
	at    time.Time
	err   error
}

func (s spoiledReads) rests(now time.Time) bool {
	return s.count >= quickTries && now.Sub(s.at).Abs() < headRest
}

// headRead is one look at a ledger's head. Like an errand it works on a copy, so that it can outlast its step.
type headRead struct {
	next  follower
	began time.Time
	ended func() bool // Until then the fields are the reader's.

	update    headUpdate
	reachable bool
	err       error
}

func (r *headRead) run(ctx context.Context, now time.Time) {
	f := &r.next
	head, err := f.RPC.Head(ctx)
	if r.reachable, r.err = err == nil, err; err != nil {
		return
	}
	if head.Hash != f.head.Hash {
		if r.update, err = f.advance(ctx, head, now); err != nil {
			r.err = fmt.Errorf("read %s: %w", f.side, err)
		}
		return
	}
	if f.rolesErr != nil { // A node that had yet to get the head may have it now.
		_ = f.readRoles()(ctx) // rolesErr keeps the error.
	}
	if f.state.Books == nil {
		f.readBooks(ctx, now)
	}
}

// readHeads brings both followers to their nodes' heads, as far as the nodes answer in time.
// SECURITY: a provider that hangs, or limits the rate of requests, must not keep the other ledger from being checked and paused.
func (m *Monitor) readHeads(ctx context.Context, now time.Time) (updates [2]headUpdate, errs [2]error) {
	errs = m.eachLedger(ctx, func(ctx context.Context, w *watcher) error {
		if w.spoiled.rests(now) {
			return w.spoiled.err
		}
		if w.reading == nil {
			w.reading = m.beginRead(ctx, w, now)
		}
		read := w.reading
		if !read.ended() {
			return fmt.Errorf("the %s node has not answered within %s", w.side, maxHeadWait)
		}
		if took := now.Sub(read.began); took > maxStepTime {
			text := fmt.Sprintf("A read of %s's head took %s, so a pause could be as late.", w.side, took.Round(time.Second))
			w.slowRead = Warning{text, now.Add(slowStepHold)}
		}
		if w.reading, w.reachable = nil, read.reachable; read.err == nil {
			updates[w.side] = read.update
			w.adopt(&read.next, read.update, now)
			w.spoiled = spoiledReads{}
		} else if read.reachable {
			w.spoiled = spoiledReads{w.spoiled.count + 1, now, read.err}
		}
		return read.err
	})
	return updates, errs
}

func (m *Monitor) beginRead(ctx context.Context, w *watcher, now time.Time) *headRead {
	read := &headRead{next: *w.follower, began: now}
	read.ended = m.errands.awaitAtMost(maxHeadWait, func() { read.run(ethrpc.WithBudget(ctx), now) })
	return read
}
