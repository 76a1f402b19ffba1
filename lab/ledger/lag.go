package ledger

import (
	"context"
	"errors"
	"sync"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
)

var errHeldBack = errors.New("this validator lags, and has not applied the entry yet")

// sitOutLag sleeps in steps, because the lag can be changed or ended meanwhile.
func (n *Node) sitOutLag(ctx context.Context, published time.Time) error {
	for lag := n.lag.Load(); lag > 0; lag = n.lag.Load() {
		wait := time.Until(published.Add(time.Duration(lag)))
		if wait <= 0 {
			break
		}
		if !service.Sleep(ctx, min(wait, 100*time.Millisecond)) {
			break
		}
	}
	return ctx.Err()
}

// heldEntries are the agreed entries that a lagging validator has yet to apply. They cannot wait in Raft, which stops
// voting once its own short queue is full.
type heldEntries struct {
	mu      sync.Mutex
	entries []heldEntry
	wake    chan struct{}
}

type heldEntry struct {
	data     []byte
	proposed time.Time
}

// hold queues the entry if the node lags or earlier ones are waiting, and reports whether it did.
func (h *heldEntries) hold(e heldEntry, lagging bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !lagging && len(h.entries) == 0 {
		return false
	}
	h.entries = append(h.entries, e)
	select {
	case h.wake <- struct{}{}:
	default:
	}
	return true
}

func (h *heldEntries) first() (e heldEntry, found bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.entries) == 0 {
		return e, false
	}
	return h.entries[0], true
}

func (h *heldEntries) dropFirst() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.entries[0], h.entries = heldEntry{}, h.entries[1:]
}

// applyHeld applies each held entry when its time has come, until the node stops.
func (n *Node) applyHeld() {
	for n.ctx.Err() == nil {
		e, found := n.held.first()
		if !found {
			select {
			case <-n.held.wake:
			case <-n.ctx.Done():
			}
		} else if n.sitOutLag(n.ctx, e.proposed) == nil {
			_ = n.commit(e.data) // which stops the node if it must
			n.held.dropFirst()
		}
	}
}

// lags reports whether a validator is set to lag, or has not caught up since.
func (n *Node) lags() bool {
	_, held := n.held.first()
	return held || n.lag.Load() > 0
}

// resignWhileLagging runs until the node stops, because a lagging validator can be elected at any time.
func (n *Node) resignWhileLagging() {
	for service.Sleep(n.ctx, idleInterval) {
		if n.lag.Load() > 0 {
			n.validator.Resign(n.ctx)
		}
	}
}
