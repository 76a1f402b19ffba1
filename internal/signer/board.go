package signer

import (
	"context"
	"errors"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Board is what a signer shows the world of one direction. It is safe for concurrent use.
type Board struct {
	mu      sync.Mutex
	current protocol.Page // with every checkpoint that is being served
	trouble error         // why it is not signing, in full. It may name hosts and paths, so it is never served.
	changed chan struct{}
}

func newBoard(signer common.Address) *Board {
	page := protocol.Page{Signer: signer, State: protocol.Abstaining, Reason: "starting"}
	return &Board{current: page, trouble: errors.New(page.Reason), changed: make(chan struct{})}
}

// post replaces the board. The caller may go on appending to page.Checkpoints, but not change them.
func (b *Board) post(page protocol.Page, trouble error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.current, b.trouble = page, trouble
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

// Trouble is why the signer abstains or has halted, for its operator's eyes.
func (b *Board) Trouble() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.trouble
}

// status is the board without its checkpoints.
func (b *Board) status() protocol.Page { return b.Page(math.MaxUint64) }
