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

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/protocol"
)

// maxLag is how long a block may be known and not indexed before the replica says that it is behind.
const maxLag = 2 * time.Second

// nodeClient is the RPC client for one ledger's nodes.
type nodeClient interface {
	ethrpc.Client
	// Height makes an RPC call, whereas Head answers from memory.
	Height(ctx context.Context) (uint64, error)
	// HasTransaction reports whether a node has a transaction in a block or in its mempool.
	HasTransaction(ctx context.Context, tx common.Hash) (bool, error)
	Rotate()
}

type nodes struct{ *ethrpc.Nodes }

func (n nodes) Height(ctx context.Context) (uint64, error) {
	height, err := ethrpc.Request[hexutil.Uint64](ctx, n.Nodes, "eth_blockNumber")
	return uint64(height), err
}

// indexedLedger runs one ledger's indexer and tracks how far behind it is.
type indexedLedger struct {
	side       protocol.Side
	name       string // as customers know it
	nodes      nodeClient
	store      *index.Store
	indexer    *index.Indexer
	maxHeadAge time.Duration
	changed    *broadcast
	now        func() time.Time

	// currentAt is the last moment at which the index is known to have had the nodes' newest block.
	currentAt atomic.Pointer[time.Time]
}

// follow indexes every block that the nodes have.
func (l *indexedLedger) follow(ctx context.Context) error {
	for {
		asked := l.now()
		head, err := l.nodes.Head(ctx)
		if err != nil {
			return err
		}
		before := l.tip()
		more, err := l.indexer.Step(ctx, head)
		if errors.Is(err, index.ErrBadLogs) {
			l.nodes.Rotate()
		}
		if err != nil {
			return err
		}
		if !more {
			l.currentAt.Store(&asked)
		}
		if l.tip() != before {
			l.changed.notify()
		} else if !more {
			return nil
		}
	}
}

func (l *indexedLedger) tip() *index.Summary { return l.store.History(l.side).Tip() }

// behind says why the index may be out of date. The text is shown to the public, so it never quotes an RPC error.
func (l *indexedLedger) behind() error {
	head, err := l.nodes.Head(context.Background()) // from memory
	tip, currentAt := l.tip(), l.currentAt.Load()
	switch {
	case err != nil:
		return fmt.Errorf("no node of %s is in reach", l.name)
	case tip == nil || tip.State == nil:
		return fmt.Errorf("its index of %s is being built", l.name)
	case currentAt == nil || (tip.Hash != head.Hash && head.Number >= tip.Number && l.now().Sub(*currentAt) > maxLag):
		return fmt.Errorf("it has indexed %s to block %d of %d", l.name, tip.Number, head.Number)
	case l.now().Sub(index.Clock(tip.Time)) > l.maxHeadAge:
		return fmt.Errorf("its newest block of %s dates from %s: the ledger has stopped, or its nodes lag", l.name, index.Clock(tip.Time).Format(time.RFC3339))
	}
	return nil
}

func (l *indexedLedger) status() (status LedgerStatus) {
	if err := l.behind(); err != nil {
		status.Behind = err.Error()
	}
	head, _ := l.nodes.Head(context.Background()) // The Behind field reports a failure.
	history := l.store.History(l.side)
	status.Head, status.BlockSeconds = head.Number, history.BlockTime().Seconds()
	if tip := history.Tip(); tip != nil {
		status.Indexed, status.IndexedTime, status.Epoch = tip.Number, index.Clock(tip.Time), tip.Totals.Epoch
		if state := tip.State; state != nil {
			status.Paused, status.Phase, status.Successor = state.Paused, state.InPhase().String(), state.Successor
		}
	}
	return status
}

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
