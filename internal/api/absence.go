package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/index"
)

// "There is no such transfer" can make a caller pay again. So it is said only of an index that has every block that
// a node had after the question arrived. Being recently current is not enough: the replica may just have been frozen.

// roundGap is the least time between two questions to the nodes, however many clients ask.
const roundGap = 10 * time.Millisecond

// rounds lets all who are waiting share the next question to the nodes, and never one that is already out.
type rounds struct {
	mu      sync.Mutex
	waiting *round
	asking  sync.Mutex
}

type round struct {
	done    chan struct{}
	heights [2]uint64
	err     error
}

func (s *server) nextRound() *round {
	r := &s.rounds
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting != nil {
		return r.waiting
	}
	next := &round{done: make(chan struct{})}
	r.waiting = next
	go func() {
		r.asking.Lock()
		defer r.asking.Unlock()
		r.mu.Lock()
		r.waiting = nil
		r.mu.Unlock()

		ctx, cancel := context.WithTimeout(context.Background(), maxLag)
		defer cancel()
		for side, end := range s.ends {
			var err error
			if next.heights[side], err = end.ledger.Height(ctx); err != nil {
				next.err = fmt.Errorf("no node of %s answers", end.side)
			}
		}
		close(next.done)
		time.Sleep(roundGap)
	}()
	return next
}

// catchUp returns once the index has all that the nodes have now, or else the problem to reply with.
func (s *server) catchUp(ctx context.Context) error {
	if err := s.behind(); err != nil {
		return isBehind(err)
	}
	round := s.nextRound()
	select {
	case <-round.done:
	case <-ctx.Done():
		return isBehind(errors.New("its nodes are slow to answer"))
	}
	if round.err != nil {
		return isBehind(round.err)
	}
	patience := time.After(maxLag)
	for side, end := range s.ends {
		for changed := s.changed.next(); !end.has(round.heights[side]); changed = s.changed.next() {
			select {
			case <-changed:
			case <-patience:
				return isBehind(fmt.Errorf("it has yet to index block %d of %s", round.heights[side], end.side))
			}
		}
	}
	return nil
}

// has reports whether the index reaches a height, on the branch that the nodes last announced.
func (e *end) has(height uint64) bool {
	head, _ := e.ledger.Head(context.Background())
	tip := e.tip()
	return tip != nil && tip.Number >= height && (head.Number != tip.Number || head.Hash == tip.Hash)
}

// findPage is look, made sure of if it finds nothing.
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

var errOvertaken = isBehind(errors.New("the transaction is in a block that it has yet to index"))

// askNodes accounts for a transaction that was in no outbox at the blocks of asOf.
func (s *server) askNodes(ctx context.Context, tx common.Hash, asOf AsOf) (*index.Transfer, error) {
	if err := s.limiter.admitToNodes(ctx); err != nil {
		return nil, err
	}
	tips, err := s.tips()
	if err != nil {
		return nil, err
	}
	for side, end := range s.ends {
		t := &index.Transfer{Transfer: client.Transfer{Direction: end.side.Outbound(), Source: client.Tx{Hash: tx}}}
		known, err := end.ledger.HasTransaction(ctx, tx)
		if err == nil && !known {
			continue
		}
		var outcome chain.Outcome
		if err == nil {
			outcome, err = end.ledger.Outcome(ctx, tx)
		}
		indexed, mark := [...]uint64{asOf.Ashgrove, asOf.Brindle}[side], s.store.Trail(end.side).At(outcome.Block)
		switch {
		case errors.Is(err, chain.ErrNotFound):
			t.Stage, t.Reason = client.Pending, client.ForBlock
		case err != nil:
			return nil, isBehind(fmt.Errorf("no node of %s answers", end.side))
		case outcome.Block > indexed || (mark != nil && mark.Hash != outcome.BlockHash) || s.hasSince(ctx, tx):
			return nil, errOvertaken
		case outcome.Succeeded:
			return nil, huma.Error404NotFound(fmt.Sprintf("Transaction %s is on %s, but sent nothing across the bridge.", tx, end.side))
		default:
			depth := tips[side].State.Depths[0]
			t.Stage, t.Source.Block = client.Failed, outcome.Block
			t.Source.Confirmations = client.Progress{Have: min(indexed-outcome.Block+1, depth), Need: depth}
		}
		return t, nil
	}
	return nil, huma.Error404NotFound(fmt.Sprintf("Neither ledger has transaction %s, in a block or waiting for one. "+
		"Either the hash is wrong, or it was replaced or dropped and has moved no money.", tx))
}

// hasSince reports that the index may have gained a transaction since it was searched, as when a reorg puts one into an old block.
func (s *server) hasSince(ctx context.Context, tx common.Hash) bool {
	page, err := s.readPage(ctx, func(snapshot *index.Snapshot) (index.Page, error) { return snapshot.ByTx(tx, index.Bookmark{}, 1) })
	return err != nil || isQueued(page)
}

// isQueued reports whether a transaction's page is of entries that an outbox holds now.
func isQueued(page TransferPage) bool {
	return len(page.Transfers) > 0 && page.Transfers[0].Stage != client.Reorged
}

func isNotFound(err error) bool {
	var problem huma.StatusError
	return errors.As(err, &problem) && problem.GetStatus() == http.StatusNotFound
}
