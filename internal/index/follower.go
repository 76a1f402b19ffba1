package index

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

const (
	// stateKept is how many blocks back any node can be asked for state.
	stateKept = 64
	// leastUnsettled is the fewest blocks under the head that are read one by one, by hash.
	leastUnsettled = 8
)

var (
	errShifted = errors.New("the ledger changed while it was being read")
	topics     = [][]common.Hash{slices.Collect(maps.Keys(entries))}
)

// Follower brings one side of the index up to its ledger. It has no goroutine and no clock.
type Follower struct {
	store   *Store
	side    Side
	bridge  chain.Bridge
	opening Books
	rules   chain.Rules
	// batchFacts is about the most that one commit adds.
	batchFacts int
	// doubt is set when logs did not add up. The fault may lie in what was indexed earlier, so that is checked.
	doubt bool
}

// NewFollower returns a follower that carries on from what the store has.
func NewFollower(store *Store, deployment protocol.Deployment, side Side, ledger chain.Ledger) *Follower {
	bridge := chain.Bridge{Ledger: ledger, End: deployment.Route(side.Outbound()).Source}
	return &Follower{store: store, side: side, bridge: bridge, opening: openingBooks(deployment, side), batchFacts: 20_000}
}

// Step commits at most one batch toward head, and tells whether there is more to do.
//
// A head below the tip is a node that lags, and is waited out. A reorg replaces the old blocks in the same commit that
// adds the new ones, so a transfer that merely moved is never seen missing.
func (f *Follower) Step(ctx context.Context, head chain.Header) (more bool, err error) {
	trail := f.store.Trail(f.side)
	tip := trail.Tip()
	if head.Number < f.bridge.DeployedAt || head.Number > maxBlock || (tip != nil && (head.Number < tip.Number || head.Hash == tip.Hash)) {
		return false, nil
	}
	defer func() { f.doubt = errors.Is(err, ErrBadLogs) || (f.doubt && err != nil) }()
	if f.rules == (chain.Rules{}) {
		if f.rules, err = f.bridge.Rules(ctx, head.Hash); err != nil {
			return false, err
		}
	}
	base, err := f.findBase(ctx, trail, head)
	if err != nil {
		return false, err
	}
	batch, err := f.read(ctx, base, head)
	if err != nil {
		return false, err
	}
	if err := f.store.Commit(ctx, batch); err != nil {
		return false, fmt.Errorf("store the blocks: %w", err)
	}
	return batch.Marks.Tip().Number < head.Number, nil
}

// findBase returns the newest mark to build on, or nil if the whole side must be read again.
func (f *Follower) findBase(ctx context.Context, trail Trail, head chain.Header) (*Mark, error) {
	for _, mark := range slices.Backward(trail) {
		if mark.Hash != head.Parent {
			header, err := f.header(ctx, mark.Number, head)
			if err != nil {
				return nil, err
			}
			if header.Hash != mark.Hash {
				continue
			}
		}
		if !f.doubt {
			return mark, nil
		}
		if mark.State != nil {
			// Without the state, the check that the mark once passed has to do.
			if state, err := f.readState(ctx, mark.Hash); err != nil || state.books() == mark.Books {
				return mark, nil
			}
		}
	}
	return nil, nil
}

func (f *Follower) header(ctx context.Context, number uint64, head chain.Header) (chain.Header, error) {
	if number == head.Number {
		return head, nil
	}
	header, err := f.bridge.Ledger.HeaderByNumber(ctx, number)
	if err == nil && header.Number != number {
		err = errShifted
	}
	return header, err
}

// reading is a batch in the making.
type reading struct {
	*Follower
	clerk clerk
	head  chain.Header
	last  *Mark
	marks Trail
}

// read takes the blocks after base: in ranges while no reorg is expected to reach them, and then one by one.
func (f *Follower) read(ctx context.Context, base *Mark, head chain.Header) (Batch, error) {
	r := &reading{Follower: f, clerk: clerk{side: f.side, bridge: f.bridge, books: f.opening}, head: head, last: base}
	from := f.bridge.DeployedAt
	if base != nil {
		from, r.clerk.books = base.Number+1, base.Books
	}
	if unsettled := max(f.rules.Deepest(), leastUnsettled); from+2*unsettled < head.Number {
		if err := r.readRange(ctx, from, head.Number-unsettled); err != nil {
			return Batch{}, err
		}
		from = r.last.Number + 1
	}
	for number := from; number <= head.Number && !r.full(); number++ {
		if err := r.readBlock(ctx, number); err != nil {
			return Batch{}, err
		}
	}
	return Batch{Side: f.side, Base: base, Facts: r.clerk.facts, Marks: r.marks}, nil
}

// full is false during a reorg of ordinary depth, which should be replaced in one commit.
func (r *reading) full() bool {
	if tip := r.store.Trail(r.side).Tip(); tip != nil && r.last != nil && r.last.Number < tip.Number &&
		tip.Number-r.last.Number <= r.rules.Deepest() {
		return false
	}
	return len(r.clerk.facts.Sent)+len(r.clerk.facts.Consumed) >= r.batchFacts
}

func (r *reading) query() ethereum.FilterQuery {
	return ethereum.FilterQuery{Addresses: []common.Address{r.bridge.Bridge}, Topics: topics}
}

func (r *reading) readRange(ctx context.Context, from, to uint64) error {
	var reached uint64
	for page, err := range chain.Pages(ctx, r.bridge.Ledger, r.query(), from, to) {
		if err == nil {
			err = r.stamp(ctx, page)
		}
		if err == nil {
			err = r.clerk.enter(page.Logs)
		}
		if err != nil {
			return err
		}
		if reached = page.To; len(r.clerk.facts.Sent)+len(r.clerk.facts.Consumed) >= r.batchFacts {
			break
		}
	}
	header, err := r.header(ctx, reached, r.head)
	if err != nil {
		return err
	}
	state, err := r.readState(ctx, header.Hash)
	if err != nil && header.Number+stateKept > r.head.Number {
		return err
	}
	return r.mark(header, state)
}

// stamp gives each log its block's time, which not every node sends along.
func (r *reading) stamp(ctx context.Context, page chain.Page) (err error) {
	var block chain.Header
	for i := range page.Logs {
		log := &page.Logs[i]
		if log.BlockNumber < page.From || log.BlockNumber > page.To {
			return fmt.Errorf("%w: it sent one of block %d, unasked", ErrBadLogs, log.BlockNumber)
		}
		if log.BlockTimestamp != 0 {
			continue
		}
		if block.Number != log.BlockNumber {
			if block, err = r.header(ctx, log.BlockNumber, r.head); err != nil {
				return err
			}
		}
		log.BlockTimestamp = block.Time
	}
	return nil
}

func (r *reading) readBlock(ctx context.Context, number uint64) error {
	header, err := r.header(ctx, number, r.head)
	if err != nil {
		return err
	}
	if r.last != nil && header.Parent != r.last.Hash {
		return errShifted
	}
	var logs []types.Log
	var logsErr error
	var fetching sync.WaitGroup
	fetching.Go(func() {
		query := r.query()
		query.BlockHash = &header.Hash
		logs, logsErr = r.bridge.Ledger.Logs(ctx, query)
	})
	state, err := r.readState(ctx, header.Hash)
	if fetching.Wait(); number+stateKept <= r.head.Number {
		err = nil
	}
	if err = errors.Join(err, logsErr); err != nil {
		return fmt.Errorf("read block %d: %w", number, err)
	}
	for i := range logs {
		logs[i].BlockNumber, logs[i].BlockTimestamp = number, header.Time
	}
	if err := r.clerk.enter(logs); err != nil {
		return err
	}
	return r.mark(header, state)
}

func (r *reading) mark(header chain.Header, state *State) error {
	if state != nil && state.books() != r.clerk.books {
		return fmt.Errorf("%w, at block %d", ErrBadLogs, header.Number)
	}
	r.last = &Mark{header.Number, header.Hash, header.Time, r.clerk.books, state}
	r.marks = append(r.marks, r.last)
	return nil
}
