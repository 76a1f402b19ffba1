package monitor

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

// searchBudget is how many logs one search may read before it lets the monitor look at the heads again.
const searchBudget = 20_000

var errStillSearching = errors.New("still searching the outbox's logs")

// finder looks up final entries of one outbox. It keeps one page of logs for each lane, and moves it toward what is
// asked for, so its memory does not grow with a backlog, and it needs no old state.
type finder struct {
	source *end
	lanes  [protocol.Lanes]window
}

// window is a lane's consecutive entries from whole blocks.
type window struct {
	entries   []chain.Queued
	lastBlock common.Hash
	reorgs    int // the source's count when lastBlock was last known to be canonical
}

func (w *window) find(number uint64) (entry chain.Queued, found bool) {
	if len(w.entries) == 0 || number <= w.entries[0].Before.Count {
		return entry, false
	}
	if i := number - w.entries[0].Before.Count - 1; i < uint64(len(w.entries)) {
		return w.entries[i], true
	}
	return entry, false
}

// hash is a judge.Witness.
func (f *finder) hash(ctx context.Context, lane int, number uint64) (common.Hash, error) {
	queued, err := f.find(ctx, lane, number, f.source.head.Number)
	return queued.Before.Extend(queued.Entry).Hash, err
}

// find returns a final entry. If it has nothing to go by, it starts from the block near.
func (f *finder) find(ctx context.Context, lane int, number, near uint64) (chain.Queued, error) {
	w := &f.lanes[lane]
	if len(w.entries) > 0 && w.reorgs != f.source.reorgs {
		canonical, err := f.source.isCanonical(ctx, w.entries[len(w.entries)-1].Block, w.lastBlock)
		if err != nil {
			return chain.Queued{}, err
		}
		if !canonical {
			w.entries = nil
		}
	}
	w.reorgs = f.source.reorgs

	// A first guess may be on either side of the entry, so the search can turn round.
	for turns := 0; ; turns++ {
		if queued, found := w.find(number); found {
			return queued, nil
		}
		if turns == 2 {
			w.entries = nil
			return chain.Queued{}, fmt.Errorf("the %s node has no log of entry %d of lane %d, which its state includes", f.source.side, number, lane)
		}
		if turns == 1 && len(w.entries) == 0 {
			near = f.source.head.Number
		}
		if err := f.search(ctx, lane, number, near); err != nil {
			return chain.Queued{}, err
		}
	}
}

// search moves the window until it has reached or passed the entry.
func (f *finder) search(ctx context.Context, lane int, number, near uint64) error {
	source, w := f.source, &f.lanes[lane]
	query := source.LaneFilter(lane)
	top := source.head.Number + 1 - min(source.rules.Depths[lane], source.head.Number+1)

	forward := len(w.entries) > 0 && number > w.entries[0].Before.Count
	pages := chain.PagesBackward(ctx, source.Ledger, query, source.DeployedAt, min(near, top))
	if forward {
		pages = chain.Pages(ctx, source.Ledger, query, w.entries[len(w.entries)-1].Block+1, top)
	} else if len(w.entries) > 0 {
		pages = chain.PagesBackward(ctx, source.Ledger, query, source.DeployedAt, max(w.entries[0].Block, 1)-1)
	}
	read := 0
	for page, err := range pages {
		if err != nil {
			return err
		}
		if len(page.Logs) == 0 {
			continue
		}
		if err := w.fill(source.Bridge, page.Logs); err != nil {
			return err
		}
		first := w.entries[0].Before.Count + 1
		if (forward && number < first+uint64(len(w.entries))) || (!forward && number >= first) {
			return nil
		}
		if read += len(page.Logs); read > searchBudget {
			return errStillSearching
		}
	}
	return nil
}

func (w *window) fill(bridge chain.Bridge, logs []types.Log) (err error) {
	entries := make([]chain.Queued, len(logs))
	for i := range logs {
		if entries[i], err = bridge.ParseQueued(&logs[i]); err != nil {
			return err
		}
		// SECURITY: entries are found by their place, so a missing log would pass for a conflict.
		if entries[i].Before.Count != entries[0].Before.Count+uint64(i) {
			return fmt.Errorf("the node left out a log before block %d", logs[i].BlockNumber)
		}
	}
	w.entries, w.lastBlock = entries, logs[len(logs)-1].BlockHash
	return nil
}
