package api

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/transfer"
)

// A "not found" answer can make a caller pay again. The API therefore gives it only when the index has every block that a node
// had after the request arrived. It is not enough that the index was current recently: the process may have been frozen.

// heightQueryGap is the minimum time between two height queries, however many clients are waiting.
const heightQueryGap = 10 * time.Millisecond

// heightQueries lets waiting requests share the next query. A request never joins a query that was sent before it arrived.
type heightQueries struct {
	mu      sync.Mutex
	waiting *heightQuery
	asking  sync.Mutex
}

type heightQuery struct {
	done    chan struct{}
	heights [2]uint64
	err     error
}

func (s *server) nextHeightQuery() *heightQuery {
	r := &s.heightQueries
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting != nil {
		return r.waiting
	}
	next := &heightQuery{done: make(chan struct{})}
	r.waiting = next
	go func() {
		r.asking.Lock()
		defer r.asking.Unlock()
		r.mu.Lock()
		r.waiting = nil
		r.mu.Unlock()

		ctx, cancel := context.WithTimeout(context.Background(), maxLag)
		defer cancel()
		for side, ledger := range s.ledgers {
			var err error
			if next.heights[side], err = ledger.nodes.Height(ctx); err != nil {
				next.err = errNoNode(ledger.name)
			}
		}
		close(next.done)
		time.Sleep(heightQueryGap)
	}()
	return next
}

// catchUp waits until the index has every block that the nodes have now. Its error is an HTTP response.
func (s *server) catchUp(ctx context.Context) error {
	if err := s.behind(); err != nil {
		return behindError(err)
	}
	query := s.nextHeightQuery()
	select {
	case <-query.done:
	case <-ctx.Done():
		return behindError(errors.New("its nodes are slow to answer"))
	}
	if query.err != nil {
		return behindError(query.err)
	}
	timeout := time.After(maxLag)
	for side, ledger := range s.ledgers {
		for changed := s.changed.next(); !ledger.has(query.heights[side]); changed = s.changed.next() {
			select {
			case <-changed:
			case <-timeout:
				return behindError(fmt.Errorf("it has yet to index block %d of %s", query.heights[side], ledger.name))
			}
		}
	}
	return nil
}

// has reports whether the index reaches a height, on the branch that the nodes last announced.
func (l *indexedLedger) has(height uint64) bool {
	head, _ := l.nodes.Head(context.Background())
	tip := l.tip()
	return tip != nil && tip.Number >= height && (head.Number != tip.Number || head.Hash == tip.Hash)
}

// findPage runs a lookup. If the result is empty, it catches up with the nodes and runs the lookup again.
func (s *server) findPage(ctx context.Context, look func(*index.Snapshot) (index.Page, error)) (TransferPage, error) {
	page, err := s.readPage(ctx, look)
	if err != nil || len(page.Transfers) > 0 {
		return page, err
	}
	if err := s.catchUp(ctx); err != nil {
		return page, err
	}
	return s.readPage(ctx, look)
}

var errNotIndexedYet = behindError(errors.New("the transaction is in a block that it has yet to index"))

// askNodes asks the nodes about a transaction that the index did not have at the blocks of asOf. It may be pending or reverted.
func (s *server) askNodes(ctx context.Context, tx common.Hash, asOf AsOf) (*index.Transfer, error) {
	if err := s.limiter.admitToNodes(ctx); err != nil {
		return nil, err
	}
	tips, err := s.tips()
	if err != nil {
		return nil, err
	}
	for side, ledger := range s.ledgers {
		facts := transfer.Facts{ID: transfer.ID{Direction: ledger.side.Outbound()}, Source: transfer.Tx{Hash: tx}}
		known, err := ledger.nodes.HasTransaction(ctx, tx)
		if err == nil && !known {
			continue
		}
		var outcome ethrpc.Receipt
		if err == nil {
			outcome, err = ledger.nodes.Receipt(ctx, tx)
		}
		indexed, summary := [...]uint64{asOf.Ashgrove, asOf.Brindle}[side], s.store.History(ledger.side).At(outcome.Block)
		switch {
		case errors.Is(err, ethrpc.ErrNotFound):
			facts.Inclusion = transfer.InMempool
		case err != nil:
			return nil, behindError(errNoNode(ledger.name))
		case outcome.Block > indexed || (summary != nil && summary.Hash != outcome.BlockHash) || s.indexedSince(ctx, tx):
			return nil, errNotIndexedYet
		case outcome.Succeeded:
			return nil, huma.Error404NotFound(fmt.Sprintf("Transaction %s is on %s, but sent nothing across the bridge and delivered no transfer.", tx, ledger.name))
		default:
			facts.Inclusion, facts.Source = transfer.Reverted, transfer.NewTx(tx, outcome.Block, indexed, tips[side].State.Finality().Required(0, outcome.Block))
		}
		return &index.Transfer{Transfer: transfer.Describe(facts)}, nil
	}
	return nil, huma.Error404NotFound(fmt.Sprintf("Neither ledger has transaction %s, in a block or waiting for one. "+
		"Either the hash is wrong, or it was replaced or dropped and has moved no money.", tx))
}

// indexedSince reports whether the index may have gained a transaction since the lookup, as when a reorg adds it to an old
// block.
func (s *server) indexedSince(ctx context.Context, tx common.Hash) bool {
	page, err := s.readPage(ctx, func(snapshot *index.Snapshot) (index.Page, error) { return snapshot.ByTx(tx, index.Bookmark{}, 1) })
	return err != nil || isQueued(page)
}

// isQueued reports whether a transaction's transfers are in an outbox now.
func isQueued(page TransferPage) bool {
	return len(page.Transfers) > 0 && page.Transfers[0].Stage != transfer.Reorged
}

func hasStatus(err error, status int) bool {
	problem, ok := errors.AsType[huma.StatusError](err)
	return ok && problem.GetStatus() == status
}
