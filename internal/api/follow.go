package api

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/index"
)

// maxLag is how long a block may be known and not indexed before the replica says that it is behind.
const maxLag = 2 * time.Second

// ledger is what a replica asks of a ledger's nodes.
type ledger interface {
	chain.Ledger
	// Height asks a node now, where Head answers from memory.
	Height(ctx context.Context) (uint64, error)
	// HasTransaction reports whether a node has a transaction, in a block or waiting for one.
	HasTransaction(ctx context.Context, tx common.Hash) (bool, error)
	Rotate()
}

type nodes struct{ *chain.Nodes }

func (n nodes) Height(ctx context.Context) (uint64, error) {
	height, err := chain.Request[hexutil.Uint64](ctx, n.Nodes, "eth_blockNumber")
	return uint64(height), err
}

// end is one ledger, and how well the index follows it.
type end struct {
	side       index.Side
	ledger     ledger
	store      *index.Store
	follower   *index.Follower
	maxHeadAge time.Duration
	changed    *bell
	now        func() time.Time

	// currentAt is the last moment at which the index is known to have had the nodes' newest block.
	currentAt atomic.Pointer[time.Time]
}

// follow indexes all that the nodes have.
func (e *end) follow(ctx context.Context) error {
	for {
		asked := e.now()
		head, err := e.ledger.Head(ctx)
		if err != nil {
			return err
		}
		before := e.tip()
		more, err := e.follower.Step(ctx, head)
		if errors.Is(err, index.ErrBadLogs) {
			e.ledger.Rotate()
		}
		if err != nil {
			return err
		}
		if !more {
			e.currentAt.Store(&asked)
		}
		if e.tip() == before {
			return nil
		}
		e.changed.ring()
	}
}

func (e *end) tip() *index.Mark { return e.store.Trail(e.side).Tip() }

// behind says why the index may lack something of this ledger, in words fit for the public.
func (e *end) behind() error {
	head, err := e.ledger.Head(context.Background()) // from memory
	tip, currentAt := e.tip(), e.currentAt.Load()
	switch {
	case err != nil:
		return fmt.Errorf("no node of %s is in reach", e.side)
	case tip == nil || tip.State == nil:
		return fmt.Errorf("its index of %s is being built", e.side)
	case currentAt == nil || (tip.Hash != head.Hash && head.Number >= tip.Number && e.now().Sub(*currentAt) > maxLag):
		return fmt.Errorf("it has indexed %s to block %d of %d", e.side, tip.Number, head.Number)
	case e.now().Sub(index.Clock(tip.Time)) > e.maxHeadAge:
		return fmt.Errorf("its newest block of %s dates from %s: the ledger has stopped, or its nodes lag", e.side, index.Clock(tip.Time).Format(time.RFC3339))
	}
	return nil
}

func (e *end) status() (status LedgerStatus) {
	if err := e.behind(); err != nil {
		status.Behind = err.Error()
	}
	head, _ := e.ledger.Head(context.Background()) // Behind tells of a failure.
	trail := e.store.Trail(e.side)
	status.Head, status.BlockSeconds = head.Number, trail.BlockTime().Seconds()
	if tip := trail.Tip(); tip != nil {
		status.Indexed, status.IndexedTime, status.Epoch = tip.Number, index.Clock(tip.Time), tip.Books.Epoch
		status.Paused = tip.State != nil && tip.State.Paused
	}
	return status
}

// bell wakes all who wait for a change.
type bell struct {
	mu   sync.Mutex
	rung chan struct{}
}

// next returns a channel that the next ring closes. Take it before looking, so that no change falls in between.
func (b *bell) next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung == nil {
		b.rung = make(chan struct{})
	}
	return b.rung
}

func (b *bell) ring() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung != nil {
		close(b.rung)
		b.rung = nil
	}
}
