package chain

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// hedgeAfter is how long one node may keep a request before the next is asked too.
const hedgeAfter = time.Second

var errNoHeadYet = errors.New("no node has answered yet")

// Nodes is a Ledger made of one or more nodes. It prefers whichever had the newest block first, and
// does not wait long on any. A service that must trust only its own node is given only that one.
type Nodes struct {
	nodes []*node

	mu    sync.Mutex
	views map[*node]view // nil unless Watch is running
	// favourite is asked first, while it keeps up. There is none until Rotate is called.
	favourite *node
}

// view is the last that was heard from a node.
type view struct {
	head  Header
	since time.Time
	err   error
}

// Dial returns a ledger's nodes. It connects on first use, and again after any failure.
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

// Watch follows every node's head until ctx ends, calling changed whenever there is news.
// While it runs, Head answers from memory.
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
					if n.note(node, view{head: head, since: time.Now()}) {
						changed()
					}
				})
				n.note(node, view{err: err})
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

func (n *Nodes) note(node *node, latest view) (isNews bool) {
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
	if view := n.views[n.favourite]; n.favourite != nil && view.err == nil && view.head.Number+1 >= n.views[nodes[0]].head.Number {
		index := slices.Index(nodes, n.favourite)
		nodes = slices.Insert(slices.Delete(nodes, index, index+1), 0, n.favourite)
	}
	return nodes, n.views[nodes[0]], n.views != nil
}

// Rotate is for a caller who doubts the answers. Each call gives the next node its turn to be asked first,
// even though another is quicker.
func (n *Nodes) Rotate() {
	ranked, _, _ := n.ranked()
	n.mu.Lock()
	defer n.mu.Unlock()
	doubted := cmp.Or(n.favourite, ranked[0])
	n.favourite = n.nodes[(slices.Index(n.nodes, doubted)+1)%len(n.nodes)]
}

// Head implements Ledger.
func (n *Nodes) Head(ctx context.Context) (Header, error) {
	if _, best, watched := n.ranked(); watched {
		return best.head, best.err
	}
	return persist(ctx, func() (Header, error) { return n.newestHead(ctx) })
}

// newestHead asks every node, since one that is cut off from its ledger still answers, with an old block.
// Once it has an answer, it waits only a moment for the others.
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

// ask is askAround, repeated while the trouble is of a kind that passes.
func ask[T any](ctx context.Context, n *Nodes, question func(context.Context, *node) (T, error)) (T, error) {
	return persist(ctx, func() (T, error) { return askAround(ctx, n, question) })
}

// askAround puts a question to the best node, and to each further one when the last fails or is slow.
// It returns the first answer, or else the first error.
func askAround[T any](ctx context.Context, n *Nodes, question func(context.Context, *node) (T, error)) (T, error) {
	type reply struct {
		answer T
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	unasked, _, _ := n.ranked()
	replies := make(chan reply, len(unasked))
	var failure reply
	for waiting := 0; len(unasked) > 0 || waiting > 0; {
		if len(unasked) > 0 {
			node := unasked[0]
			unasked, waiting = unasked[1:], waiting+1
			go func() {
				answer, err := question(ctx, node)
				replies <- reply{answer, err}
			}()
		}
		select {
		case <-time.After(hedgeAfter):
			if len(unasked) == 0 && failure.err != nil {
				return failure.answer, failure.err // Those that remain are silent, and may stay so.
			}
		case got := <-replies:
			waiting--
			if got.err == nil || isVerdict(got.err) {
				return got.answer, got.err
			}
			if failure.err == nil {
				failure = got
			}
		}
	}
	return failure.answer, failure.err
}
