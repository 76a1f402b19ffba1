package api

import (
	"sync"
	"time"
)

// broadcast wakes every goroutine that is waiting for a change.
type broadcast struct {
	mu sync.Mutex
	ch chan struct{}
}

// next returns a channel that the next notify closes. Call it before reading the state, so that no change is missed.
func (b *broadcast) next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ch == nil {
		b.ch = make(chan struct{})
	}
	return b.ch
}

func (b *broadcast) notify() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ch != nil {
		close(b.ch)
		b.ch = nil
	}
}

// notifyAfter wakes those that are waiting now, after a delay.
func (b *broadcast) notifyAfter(delay time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if ch := b.ch; ch != nil {
		time.AfterFunc(delay, func() { close(ch) })
		b.ch = nil
	}
}
