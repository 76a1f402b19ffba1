package feed

import (
	"context"
	"math"
	"sync"

	"trestle.example/trestle/protocol"
)

// Heads is how far the signers' nodes had got when they were asked. It fills as they answer.
//
// SECURITY: a ledger that stamps its blocks ahead makes nodes that lag look current. A block's number does not depend on any clock.
type Heads struct {
	mu      sync.Mutex
	need    int
	numbers [len(protocol.Sides)][]uint64
	awaited [len(protocol.Sides)]int
}

// Heads asks the signers for their newest block of each ledger, and does not wait for the answers.
func (r Reader) Heads(signers []string) *Heads {
	signers = distinct(signers)
	h := &Heads{need: min(len(signers), witnesses), awaited: [...]int{len(signers), len(signers)}}
	for _, side := range protocol.Sides {
		for _, url := range signers {
			go func() {
				ctx, cancel := context.WithTimeout(context.Background(), witnessTimeout)
				defer cancel()
				page, err := r.Fetch(ctx, url, side.Outbound(), protocol.FeedQuery{After: pastAll()}, 0)
				h.mu.Lock()
				defer h.mu.Unlock()
				if h.awaited[side]--; err == nil {
					h.numbers[side] = append(h.numbers[side], headOf(page))
				}
			}()
		}
	}
	return h
}

// headOf returns the first block that a signer vouches for. One that has halted reads no more, and counts as one that lags.
//
// SECURITY: any other gives 0 until it has read a block, and vouches for none. It must still count as an answer, since too few allow any block.
func headOf(page protocol.Page) uint64 {
	if page.Head == 0 && page.State != protocol.Halted {
		return math.MaxUint64
	}
	return page.Head
}

// Allow reports whether three signers had got no further than a block, or all if fewer are listed. If that many never answer, it allows any.
//
// SECURITY: two signers cannot get an old block allowed while the others answer and are current, nor a new one refused while three others answer.
func (h *Heads) Allow(side protocol.Side, block uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.areReached(side, block) || h.awaited[side] == 0 && len(h.numbers[side]) < h.need
}

// AreReached is Allow, but allows nothing if too few answer.
func (h *Heads) AreReached(side protocol.Side, block uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.areReached(side, block)
}

// AreTooFew reports whether no block can ever reach them, since too few signers had a head.
func (h *Heads) AreTooFew(side protocol.Side) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.awaited[side] == 0 && !h.areReached(side, math.MaxUint64-1)
}

func (h *Heads) areReached(side protocol.Side, block uint64) bool {
	reached := 0
	for _, number := range h.numbers[side] {
		if number <= block {
			reached++
		}
	}
	return reached >= h.need
}
