package ethrpc

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
)

// keptHeads is how many of a node's last heads are remembered, so that nodes a few blocks apart are compared without a request.
const keptHeads = 64

// Quorum is the one Client of several nodes of a ledger. Its head is the newest block that more than half of the listed nodes
// have, and each answer is that of more than half, given as soon as they agree. So a minority changes no answer and delays none,
// whether it lies, lags or hangs. Where no answer has a majority, the error matches ErrCannotTell.
//
// The one node of a list of one is believed, but see Linked. Both of a list of two must agree, except for BestEffort.
type Quorum struct {
	*panel
	effort
	pinned *pin
}

// pin is the block of At, or of Linked.
type pin struct {
	Header
	isLinked bool
}

// panel is what a Quorum shares with those that are derived from it.
type panel struct {
	seats []*seat
	// dialled is empty if the nodes are the caller's own clients.
	dialled  []*Node
	mayMix   bool // See MayMix.
	isSerial bool // See NewSerialQuorum.
	// splitAt is when a read at a block last found too few nodes to serve it.
	splitAt atomic.Pointer[time.Time]
	trust   trust
	// quickest is the node that was the first to serve the last read, and failedAloneAt is when fromQuickest last failed.
	quickest      atomic.Pointer[seat]
	failedAloneAt atomic.Pointer[time.Time]

	mu      sync.Mutex
	newHead chan struct{} // closed and replaced when a watched node has one
}

// seat is one listed node.
type seat struct {
	Client
	// owesSince is when the node was sent the first request after its last reply, or nil.
	owesSince atomic.Pointer[time.Time]
	// height is that of the last head which the node named.
	height atomic.Uint64
	// isUnlinked means that it has not answered the last request for a block below its head.
	isUnlinked atomic.Bool
	// lacks is the number of the last head of best effort, if that was taken on the word of others, and otherwise zero.
	lacks atomic.Uint64
	heads *lru.Cache[common.Hash, Header]
}

// NewQuorum returns a quorum of clients, each of which is one node. It calls them from several goroutines, and leaves no call
// running when it returns, so they can be ledgers in memory.
func NewQuorum(nodes ...Client) *Quorum {
	p := &panel{newHead: make(chan struct{})}
	for i, node := range nodes {
		p.trust.order = append(p.trust.order, i)
		p.seats = append(p.seats, &seat{Client: node, heads: lru.NewCache[common.Hash, Header](keptHeads)})
	}
	return &Quorum{panel: p}
}

// NewSerialQuorum is NewQuorum for a deterministic simulation. It asks the nodes in turn and starts no goroutine, so none may hang.
func NewSerialQuorum(nodes ...Client) *Quorum {
	q := NewQuorum(nodes...)
	q.isSerial = true
	return q
}

// DialQuorum returns a quorum of the nodes at those URLs. It connects on first use, and reconnects after any failure.
func DialQuorum(chainID uint64, urls ...string) *Quorum {
	dialled, clients := make([]*Node, len(urls)), make([]Client, len(urls))
	for i, address := range urls {
		dialled[i] = Dial(chainID, address)
		clients[i] = dialled[i]
	}
	q := NewQuorum(clients...)
	q.dialled, q.mayMix = dialled, MayMix(urls)
	return q
}

// At returns the ledger as of a block, which is then its head. Headers by number or tag, ranges of logs and receipts come only
// from nodes that hold that block, and stop at it. Each costs a second round trip, which reads by hash do not. Once a reorg has
// replaced the block, they fail with the reason Moved, as does a read by hash that the nodes then refuse.
func (q *Quorum) At(block Header) *Quorum { return &Quorum{q.panel, q.effort, &pin{Header: block}} }

// Size returns how many nodes are listed.
func (q *Quorum) Size() int { return len(q.seats) }

// Close drops the connections.
func (q *Quorum) Close() {
	for _, node := range q.dialled {
		node.Close()
	}
}

// Watch follows every dialled node's head until ctx ends, and calls changed whenever one has a new head. Meanwhile Head
// usually makes no request.
func (q *Quorum) Watch(ctx context.Context, changed func()) {
	var watchers sync.WaitGroup
	for i, node := range q.dialled {
		watchers.Go(func() {
			node.Watch(ctx, func() {
				_, _ = q.seats[i].head(ctx) // It is remembered.
				q.mu.Lock()
				close(q.newHead)
				q.newHead = make(chan struct{})
				q.mu.Unlock()
				changed()
			})
		})
	}
	watchers.Wait()
}

// Parallel implements Client.
func (q *Quorum) Parallel(ctx context.Context, tasks ...Task) error {
	return q.seats[0].Parallel(ctx, tasks...)
}

// isMost reports whether so many are more than half of the listed nodes.
func (q *Quorum) isMost(count int) bool { return 2*count > len(q.seats) }
