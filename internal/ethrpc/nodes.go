package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
)

const (
	// hedgeAfter is how long a request waits for one node before it is also sent to the next.
	hedgeAfter = time.Second
	// benchFor is how long a node that has let a request down is asked last.
	benchFor = 30 * time.Second
	// asNewSeconds is the most time that is given up to avoid a doubtful node.
	asNewSeconds = 3
	// maxSources outlasts a read that fails slowly, even if a node announces dozens of heads a second.
	maxSources = 1_024
)

var errNoHeadYet = errors.New("no node has answered yet")

// Nodes is a Client with failover between one or more nodes. It prefers the node that reported the newest block first,
// and hedges slow requests. A service that must trust only its own node is given only that one.
type Nodes struct {
	nodes []*node
	// answered counts the requests that have succeeded.
	answered atomic.Uint64
	walks    walks // for a view that takes them for one node

	mu    sync.Mutex
	views map[*node]view // nil unless Watch is running
	// preferred is asked first as long as it keeps up. It is nil until Rotate is called.
	preferred *node
	benched   map[*node]time.Time // until when
	// silent is the part of benched that is for not answering in time.
	silent map[*node]time.Time
	// sources has the node from which each recent result of Head came.
	sources lru.BasicLRU[common.Hash, *node]
}

// view is the latest head or error that a node reported.
type view struct {
	head  Header
	since time.Time
	err   error
	// blockSeconds is the time for each block between the node's last two heads.
	blockSeconds uint64
}

// keepsUpWith reports whether a node is so little behind another that it can be used instead. Heights alone cannot tell,
// because a node can claim any. So a node also keeps up until its next block is overdue.
func (v view) keepsUpWith(other view) bool {
	return v.err == nil && (v.head.Number+1 >= other.head.Number ||
		v.head.Time+asNewSeconds >= other.head.Time || v.head.Time+v.blockSeconds+asNewSeconds >= uint64(time.Now().Unix()))
}

// Dial returns a client for a ledger's nodes. It connects on first use, and reconnects after any failure.
func Dial(chainID uint64, urls ...string) *Nodes {
	nodes := &Nodes{sources: lru.NewBasicLRU[common.Hash, *node](maxSources)}
	for _, address := range urls {
		nodes.nodes = append(nodes.nodes, newNode(address, chainID))
	}
	return nodes
}

// Close drops the connections.
func (n *Nodes) Close() {
	for _, node := range n.nodes {
		node.abandon(errClosed)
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
				if isTimeout(err) && ctx.Err() == nil {
					node.abandon(errSilent)
				}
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
	last := n.views[node]
	if latest.err == nil && latest.head.Hash == last.head.Hash {
		return false
	}
	latest.blockSeconds = last.blockSeconds
	if last.head.Time > 0 && latest.head.Time >= last.head.Time && latest.head.Number > last.head.Number {
		latest.blockSeconds = min((latest.head.Time-last.head.Time)/(latest.head.Number-last.head.Number), maxBlockSeconds)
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
	promote := func(index int) {
		node := nodes[index]
		nodes = slices.Insert(slices.Delete(nodes, index, index+1), 0, node)
	}
	if n.preferred != nil && n.views[n.preferred].keepsUpWith(n.views[nodes[0]]) {
		promote(slices.Index(nodes, n.preferred))
	}
	first := nodes[0]
	if isAlone := first != n.preferred && n.isAloneAhead(first); isAlone || n.isBenched(first) {
		// Sound nodes are benched too, for a used nonce or a slow reply, so the one that failed longest ago may have to do.
		best := 0
		for i, other := range nodes {
			isBetter := n.isBenched(nodes[best]) && n.benched[other].Before(n.benched[nodes[best]])
			if (isBetter || (isAlone && best == 0)) && n.views[other].keepsUpWith(n.views[first]) {
				best = i
			}
		}
		if best > 0 {
			promote(best)
			nodes = append(slices.Delete(nodes, 1, 2), first)
		}
	}
	return nodes, n.views[nodes[0]], n.views != nil
}

// isAloneAhead reports whether a node claims a height that more than half are well short of, with blocks that are as new.
func (n *Nodes) isAloneAhead(node *node) bool {
	claim, short := n.views[node], 0
	for _, other := range n.views {
		if other.head.Number+1 < claim.head.Number && other.keepsUpWith(claim) {
			short++
		}
	}
	return 2*short > len(n.nodes)
}

func (n *Nodes) isBenched(node *node) bool { return time.Now().Before(n.benched[node]) }

// bench has other nodes asked before this one for a while, as long as they keep up with it.
func (n *Nodes) bench(doubtful *node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.benched == nil {
		n.benched = map[*node]time.Time{}
	}
	n.benched[doubtful] = time.Now().Add(benchFor)
}

// benchSilent benches a node that was too slow, which is then not waited for once another has refused a request.
func (n *Nodes) benchSilent(slow *node) {
	n.bench(slow)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.silent == nil {
		n.silent = map[*node]time.Time{}
	}
	n.silent[slow] = n.benched[slow]
}

// benchSource follows a failed read at a block. It benches the node that gave that block as its head, whatever it has
// announced since.
func (n *Nodes) benchSource(ctx context.Context, block common.Hash) {
	n.mu.Lock()
	source, known := n.sources.Peek(block)
	n.mu.Unlock()
	if known && ctx.Err() == nil {
		n.bench(source)
	}
}

func (n *Nodes) standing(node *node) (latest view, wasSilent bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.views[node], time.Now().Before(n.silent[node])
}

// isDown reports whether Watch has found the node to be unfit.
func (v view) isDown() bool { return v.err != nil && !errors.Is(v.err, errNoHeadYet) }

// Rotate fails over to the next node, even if another is faster. Callers use it when they suspect wrong answers.
func (n *Nodes) Rotate() {
	ranked, _, _ := n.ranked()
	n.mu.Lock()
	defer n.mu.Unlock()
	current := cmp.Or(n.preferred, ranked[0])
	n.preferred = n.nodes[(slices.Index(n.nodes, current)+1)%len(n.nodes)]
	delete(n.benched, n.preferred)
}

// Head implements Client.
func (n *Nodes) Head(ctx context.Context) (Header, error) {
	if nodes, best, watched := n.ranked(); watched && !errors.Is(best.err, errNoHeadYet) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.sources.Add(best.head.Hash, nodes[0])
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
// It therefore starts again if others have been answered meanwhile. It also waits for a quota that a view's long link may
// have used up, since a command that gave up would lose those headers, and the next would stop at the same place.
func hedgeWithRetry[T any](ctx context.Context, n *Nodes, request func(context.Context, *node) (T, error)) (T, error) {
	for series := 1; ; series++ {
		before := n.answered.Load()
		answer, err := retry(ctx, func() (T, error) { return hedge(ctx, n, request) })
		if err == nil {
			n.answered.Add(1)
		}
		if !isRateLimit(err) || ctx.Err() != nil {
			return answer, err
		}
		if (n.answered.Load() == before || series >= maxSeries) && !WalkedSince(n, time.Now().Add(-quotaWait)) {
			return answer, err
		}
	}
}

// hedge sends a request to the best node, and then to the next whenever the previous one fails or is slow. It returns
// the first answer, or the first error if no node answers.
func hedge[T any](ctx context.Context, n *Nodes, request func(context.Context, *node) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	nodes, _, _ := n.ranked()
	replies := make(chan reply[T], len(nodes))
	var (
		failure         reply[T]
		waiting         []int // indexes in nodes
		refused, denied bool
	)
	mayAnswer := func(i int) bool {
		view, wasSilent := n.standing(nodes[i])
		return !view.isDown() && (!wasSilent || !refused)
	}
	for next := 0; next < len(nodes) || len(waiting) > 0; next++ {
		if next < len(nodes) {
			waiting = append(waiting, next)
			go func() {
				answer, err := request(ctx, nodes[next])
				replies <- reply[T]{next, answer, err}
			}()
		}
		select {
		case <-time.After(hedgeAfter):
			// That one node is down or refuses says nothing of another, which may only have a long reply to send.
			if next+1 >= len(nodes) && failure.err != nil && (denied || !slices.ContainsFunc(waiting, mayAnswer)) {
				return failure.answer, failure.err
			}
		case got := <-replies:
			waiting = slices.DeleteFunc(waiting, func(i int) bool { return i == got.member })
			if got.err == nil || isPermanent(got.err) {
				for _, overtaken := range waiting {
					if overtaken < got.member {
						n.benchSilent(nodes[overtaken])
					}
				}
				return got.answer, got.err
			}
			if isTimeout(got.err) && ctx.Err() == nil {
				n.benchSilent(nodes[got.member])
			}
			refused, denied = refused || isAnswer(got.err), denied || errors.Is(got.err, ErrNotFound)
			if failure.err == nil {
				failure = got
			}
		}
	}
	return failure.answer, failure.err
}
