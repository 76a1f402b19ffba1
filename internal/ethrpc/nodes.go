package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// hedgeAfter is how long a request waits for one node before it is also sent to the next.
const hedgeAfter = time.Second

var errNoHeadYet = errors.New("no node has answered yet")

// Nodes is a Client with failover between one or more nodes. It prefers the node that reported the newest block first,
// and hedges slow requests. A service that must trust only its own node is given only that one.
type Nodes struct {
	nodes []*node
	// answered counts the requests that have succeeded.
	answered atomic.Uint64

	mu    sync.Mutex
	views map[*node]view // nil unless Watch is running
	// preferred is asked first as long as it is at most one block behind. It is nil until Rotate is called.
	preferred *node
}

// view is the latest head or error that a node reported.
type view struct {
	head  Header
	since time.Time
	err   error
}

// Dial returns a client for a ledger's nodes. It connects on first use, and reconnects after any failure.
func Dial(chainID uint64, urls ...string) *Nodes {
	nodes := new(Nodes)
	for _, address := range urls {
		nodes.nodes = append(nodes.nodes, newNode(address, chainID))
	}
	return nodes
}

// Close drops the connections.
func (n *Nodes) Close() {
	for _, node := range n.nodes {
		node.disconnect()
	}
}

// Watch follows every node's head until ctx ends, and calls changed whenever a node reports a new one. While Watch
// runs, Head answers from memory.
func (n *Nodes) Watch(ctx context.Context, changed func()) {
	n.mu.Lock()
	n.views = map[*node]view{}
	for _, node := range n.nodes {
		n.views[node] = view{err: errNoHeadYet}
	}
	n.mu.Unlock()

	var watchers sync.WaitGroup
	for _, node := range n.nodes {
		watchers.Go(func() {
			for ctx.Err() == nil {
				err := node.follow(ctx, func(head Header) {
					if n.record(node, view{head: head, since: time.Now()}) {
						changed()
					}
				})
				n.record(node, view{err: err})
				node.disconnect()
				select {
				case <-ctx.Done():
				case <-time.After(redialAfter):
				}
			}
		})
	}
	watchers.Wait()
}

func (n *Nodes) record(node *node, latest view) (changed bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if latest.err == nil && latest.head.Hash == n.views[node].head.Hash {
		return false
	}
	n.views[node] = latest
	return true
}

// ranked returns the nodes, best first, and the view of the best if they are being watched.
func (n *Nodes) ranked() (nodes []*node, best view, watched bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	nodes = slices.Clone(n.nodes)
	slices.SortStableFunc(nodes, func(a, b *node) int {
		first, second := n.views[a], n.views[b]
		switch {
		case first.err != nil && second.err == nil:
			return 1
		case first.err == nil && second.err != nil:
			return -1
		case first.head.Number != second.head.Number:
			return cmp.Compare(second.head.Number, first.head.Number)
		case first.head.Hash != second.head.Hash:
			return second.since.Compare(first.since) // Of two blocks at one height, the later replaced the earlier.
		default:
			return first.since.Compare(second.since)
		}
	})
	if view := n.views[n.preferred]; n.preferred != nil && view.err == nil && view.head.Number+1 >= n.views[nodes[0]].head.Number {
		index := slices.Index(nodes, n.preferred)
		nodes = slices.Insert(slices.Delete(nodes, index, index+1), 0, n.preferred)
	}
	return nodes, n.views[nodes[0]], n.views != nil
}

// Rotate fails over to the next node, even if another is faster. Callers use it when they suspect wrong answers.
func (n *Nodes) Rotate() {
	ranked, _, _ := n.ranked()
	n.mu.Lock()
	defer n.mu.Unlock()
	current := cmp.Or(n.preferred, ranked[0])
	n.preferred = n.nodes[(slices.Index(n.nodes, current)+1)%len(n.nodes)]
}

// Head implements Client.
func (n *Nodes) Head(ctx context.Context) (Header, error) {
	if _, best, watched := n.ranked(); watched {
		return best.head, best.err
	}
	return retry(ctx, func() (Header, error) { return n.newestHead(ctx) })
}

// newestHead asks every node, because a node that has lost its peers still answers, with an old block. After the first
// good answer, it waits at most hedgeAfter for the others.
func (n *Nodes) newestHead(ctx context.Context) (Header, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	views := make(chan view, len(n.nodes))
	for _, node := range n.nodes {
		go func() {
			head, err := node.head(ctx)
			views <- view{head: head, err: err}
		}()
	}

	best := <-views
	for range len(n.nodes) - 1 {
		if best.err == nil {
			defer time.AfterFunc(hedgeAfter, cancel).Stop()
		}
		if next := <-views; next.err == nil && (best.err != nil || next.head.Number > best.head.Number) {
			best = next
		}
	}
	return best.head, best.err
}

// hedgeWithRetry repeats a hedged request for as long as it fails with a transient error.
//
// Parallel requests compete for a provider's rate limit, so one of them can lose every retry while the provider works well.
// It therefore starts again if others have been answered meanwhile.
func hedgeWithRetry[T any](ctx context.Context, n *Nodes, request func(context.Context, *node) (T, error)) (T, error) {
	for series := 1; ; series++ {
		before := n.answered.Load()
		answer, err := retry(ctx, func() (T, error) { return hedge(ctx, n, request) })
		if err == nil {
			n.answered.Add(1)
		}
		if !isRateLimit(err) || n.answered.Load() == before || series == maxSeries || ctx.Err() != nil {
			return answer, err
		}
	}
}

// hedge sends a request to the best node, and then to the next whenever the previous one fails or is slow. It returns
// the first answer, or the first error if no node answers.
func hedge[T any](ctx context.Context, n *Nodes, request func(context.Context, *node) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	unasked, _, _ := n.ranked()
	replies := make(chan reply[T], len(unasked))
	var failure reply[T]
	for waiting := 0; len(unasked) > 0 || waiting > 0; {
		if len(unasked) > 0 {
			node := unasked[0]
			unasked, waiting = unasked[1:], waiting+1
			go func() {
				answer, err := request(ctx, node)
				replies <- reply[T]{answer: answer, err: err}
			}()
		}
		select {
		case <-time.After(hedgeAfter):
			if len(unasked) == 0 && failure.err != nil {
				return failure.answer, failure.err // The remaining nodes may never answer.
			}
		case got := <-replies:
			waiting--
			if got.err == nil || isPermanent(got.err) {
				return got.answer, got.err
			}
			if failure.err == nil {
				failure = got
			}
		}
	}
	return failure.answer, failure.err
}
