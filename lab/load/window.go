package load

import (
	"context"
	"sync"

	"trestle.example/trestle/lab/scenario"
)

// windowSize is how far below an account's highest used number another expires.
const windowSize = 64

// windows keeps each customer from signing a number that would make one of its unanswered orders expire.
type windows struct {
	mu sync.Mutex
	// upTo is each customer's highest number below which every order has been answered.
	upTo     map[scenario.User]uint64
	answered map[numbered]bool // beyond that
	waiting  map[numbered]chan struct{}
}

type numbered struct {
	customer scenario.User
	number   uint64
}

func newWindows() *windows {
	return &windows{upTo: map[scenario.User]uint64{}, answered: map[numbered]bool{}, waiting: map[numbered]chan struct{}{}}
}

// await returns once the number may be signed, or false if ctx ends first.
func (w *windows) await(ctx context.Context, n numbered) bool {
	w.mu.Lock()
	if n.number <= w.upTo[n.customer]+windowSize {
		w.mu.Unlock()
		return true
	}
	turn := make(chan struct{})
	w.waiting[n] = turn
	w.mu.Unlock()
	select {
	case <-turn:
		return true
	case <-ctx.Done():
		return false
	}
}

// answer notes that an order was acknowledged or refused.
func (w *windows) answer(n numbered) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.answered[n] = true
	for next := (numbered{n.customer, w.upTo[n.customer] + 1}); w.answered[next]; next.number++ {
		delete(w.answered, next)
		w.upTo[n.customer] = next.number
		if freed := (numbered{n.customer, next.number + windowSize}); w.waiting[freed] != nil {
			close(w.waiting[freed])
			delete(w.waiting, freed)
		}
	}
}
