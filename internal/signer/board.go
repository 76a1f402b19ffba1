package signer

import (
	"context"
	"math"
	"slices"
	"sort"
	"sync"

	"trestle.example/trestle/protocol"
)

// Board is what a signer shows the world of one direction. It is safe for concurrent use.
type Board struct {
	mu      sync.Mutex
	current protocol.Page // with every checkpoint that is being served
	changed chan struct{}
}

func newBoard(page protocol.Page) *Board {
	return &Board{current: page, changed: make(chan struct{})}
}

// post replaces the board. The caller may go on appending to page.Checkpoints, but not change them.
func (b *Board) post(page protocol.Page) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.current = page
	close(b.changed)
	b.changed = make(chan struct{})
}

// Page returns the first checkpoints whose Total exceeds after.
func (b *Board) Page(after uint64) protocol.Page {
	page, _ := b.page(after)
	return page
}

// Await is Page, once there is a checkpoint to return or ctx has ended.
func (b *Board) Await(ctx context.Context, after uint64) protocol.Page {
	for {
		page, changed := b.page(after)
		if len(page.Checkpoints) > 0 || ctx.Err() != nil {
			return page
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (b *Board) page(after uint64) (protocol.Page, <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	page, all := b.current, b.current.Checkpoints
	rest := all[sort.Search(len(all), func(i int) bool { return all[i].Lanes.Total() > after }):]
	page.Checkpoints = slices.Clone(rest[:min(len(rest), protocol.MaxPageSize)])
	if page.Checkpoints == nil {
		page.Checkpoints = []protocol.SignedCheckpoint{} // [] in JSON, not null
	}
	return page, b.changed
}

// status is the board without its checkpoints.
func (b *Board) status() protocol.Page { return b.Page(math.MaxUint64) }
