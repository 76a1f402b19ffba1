package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/protocol"
)

const (
	// maxLag is how long a block may be known and not indexed before the replica says that it is behind.
	maxLag = 2 * time.Second
	// overdueAfter is how late a ledger's next block may be before the signers must bear out that there is none.
	overdueAfter = 4 * time.Second
	// maxBlockTime bounds when that block is due. A ledger that has idled for longer can make one at any moment.
	maxBlockTime = 12 * time.Second
	// maxLeaps is more leaps of a finality tag than fit in stalledAfter.
	maxLeaps = 16
	// askEvery is the least time between two rounds of asking all nodes for a head that the index already has.
	askEvery = 250 * time.Millisecond
	// askTimeout bounds such a round.
	askTimeout = 3 * time.Second
	// distrustFor is how long nobody waits for a node's blocks after two of them, no further apart than this, have turned out
	// not to be on the ledger. One may just have been replaced by a reorg.
	distrustFor = 10 * time.Minute
	// maxClaims is how many of one node's blocks are watched at a time. If it were one, a true block would cover for false ones.
	maxClaims = 256
)

// nodeClient is the RPC client for one ledger's nodes. Its Head answers from memory, and its members' make a request.
type nodeClient = ethrpc.Group

// indexedLedger runs one ledger's indexer and tracks how far behind it is.
type indexedLedger struct {
	side       protocol.Side
	name       string // as customers know it
	nodes      nodeClient
	store      *index.Store
	indexer    *index.Indexer
	agreed     ethrpc.Client // SECURITY: whatever goes into an answer is read here, so that no one node decides it.
	signers    *signatureTally
	maxHeadAge time.Duration
	changed    *broadcast
	now        func() time.Time
	slowBy     func() time.Duration // the least by which now is known to be slow

	current atomic.Pointer[sighting]
	// undecided is why the nodes have given no head to follow since then, or nil.
	undecided atomic.Pointer[error]

	claims  map[int][]ethrpc.Header // by node, the blocks that it gave ahead of the index
	missed  map[int]time.Time       // by node, when such a block last turned out not to be on the ledger
	refuted sync.Map                // by node, when that last happened within distrustFor of the time before
}

// sighting is a moment at which the index had the nodes' newest block.
type sighting struct {
	at     time.Time
	losses uint64 // the store's
	tagged uint64 // the block that the finality tag had reached, if there is one
	leaps  []tagLeap
	head   uint64    // that block
	rose   time.Time // when it replaced a lower one, or zero
}

// tagLeap is a move of the finality tag that the replica saw only after a gap, and that may have been made at any time in it.
type tagLeap struct {
	from, to      uint64
	after, seenAt time.Time
}

// sight records that the index had the nodes' newest block.
func (l *indexedLedger) sight(at time.Time, losses uint64, tip *index.Summary) {
	last := l.current.Load()
	if last == nil || last.losses != losses { // An index that has gone back has lost its notes of when the tag moved.
		last = new(sighting)
	}
	next := &sighting{at: at, losses: losses, leaps: last.leaps, head: tip.Number, rose: last.rose}
	if 0 < last.head && last.head < next.head {
		next.rose = at
	}
	if tip.State != nil && tip.State.Tag() != protocol.NoTag {
		next.tagged = tip.Number - tip.State.TagLag
	}
	if next.tagged > last.tagged && at.Sub(last.at) > maxMeasurementAge {
		next.leaps = append(slices.Clip(last.leaps[max(0, len(last.leaps)-maxLeaps):]), tagLeap{last.tagged, next.tagged, last.at, at})
	}
	l.current.Store(next)
}

// leapOver returns the leap in which the tag passed a block, or nil.
func (l *indexedLedger) leapOver(block uint64) *tagLeap {
	for _, leap := range cmp.Or(l.current.Load(), new(sighting)).leaps {
		if leap.from < block && block <= leap.to {
			return &leap
		}
	}
	return nil
}

// currentAt returns the last moment at which the index is known to have had the nodes' newest block. It is nil after a start,
// and after the database has gone back.
func (l *indexedLedger) currentAt() *time.Time {
	if last := l.current.Load(); last != nil && last.losses == l.store.Losses() {
		return &last.at
	}
	return nil
}

func (l *indexedLedger) freshness(maxAge time.Duration) ethrpc.Freshness {
	return ethrpc.Freshness{MaxAge: maxAge, MaxAhead: max(l.maxHeadAge, ethrpc.DefaultMaxAhead), Now: l.now}
}

// follow indexes the branch that most of the nodes are on, up to the newest block that most of them have.
func (l *indexedLedger) follow(ctx context.Context) error {
	for {
		announced, err := l.nodes.Head(ctx)
		before, losses, currentAt := l.tip(), l.store.Losses(), l.currentAt()
		if err == nil && len(l.nodes.Members()) > 1 && currentAt != nil && before != nil && announced.Hash == before.Hash && l.now().Sub(*currentAt) < askEvery {
			return nil
		}
		if currentAt != nil {
			l.indexer.CurrentAt = uint64(currentAt.Unix())
		}
		var waitEnds time.Time
		head, newest, err := l.elect(ctx, func(early *ethrpc.View) {
			waitEnds = l.now().Add(maxLag / 2)
			l.indexEarly(ctx, early.Shared().Block.Number)
		})
		if err != nil {
			l.undecided.Store(new(l.explain(err)))
			return err
		}
		asked := l.now()
		if !waitEnds.IsZero() && waitEnds.Before(asked) { // Indexing can take long, and makes the heads no newer.
			asked = waitEnds
		}
		if tip := l.tip(); tip != nil && head.Number < tip.Number {
			// SECURITY: only a head that is current may take blocks back. An old one is just a node that lags.
			if err := l.freshness(l.maxHeadAge).Check(head); err != nil {
				return err
			}
		}
		more, err := l.indexer.Step(ctx, head)
		if err != nil {
			if before != nil && before.Hash == head.Hash { // With no new block, nothing else would show that it is behind.
				l.undecided.Store(new(fmt.Errorf("it cannot read the finality tag of %s", l.name)))
			}
			return err
		}
		tip := l.tip()
		wasBehind := l.behind() != nil
		if tip != nil && tip.Hash == head.Hash && (newest.Hash == tip.Hash || index.Clock(newest.Time).Sub(index.Clock(tip.Time)) <= maxLag) {
			l.sight(asked, losses, tip)
			l.undecided.Store(nil)
		} else if tip != nil {
			l.undecided.Store(new(fmt.Errorf("it has indexed %s to block %d, and its nodes are at %d", l.name, tip.Number, newest.Number)))
		}
		if tip != before || (wasBehind && l.behind() == nil) {
			l.changed.notify()
		}
		if tip == before && !more {
			return nil
		}
	}
}

// indexEarly indexes up to a new block that most nodes have, while a late one is awaited. It leaves a failure to the step that follows.
func (l *indexedLedger) indexEarly(ctx context.Context, number uint64) {
	before := l.tip()
	if before == nil || number <= before.Number {
		return
	}
	asking, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	if head, err := l.agreed.HeaderByNumber(asking, number); err == nil {
		_, _ = l.indexer.Step(ctx, head)
	}
	if l.tip() != before {
		l.changed.notify()
	}
}

// elect returns the head to follow, however old it is. It also returns the newest block that a trusted node has, which may be an
// invention. See ethrpc.CurrentMeanwhile for meanwhile.
func (l *indexedLedger) elect(ctx context.Context, meanwhile func(*ethrpc.View)) (head, newest ethrpc.Header, err error) {
	voters, isAlone := ethrpc.Client(l.nodes), len(l.nodes.Members()) == 1
	if isAlone {
		voters = l.agreed // This hides the members, so a lone node's announcement counts and costs no request.
	}
	asking, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	view, err := ethrpc.CurrentMeanwhile(asking, voters, l.freshness(math.MaxInt64), meanwhile)
	if err != nil {
		return head, newest, err
	}
	if head = view.Shared().Block; isAlone {
		return head, head, nil
	}
	if tip := l.tip(); tip == nil || tip.Hash != head.Hash || tip.Number != head.Number { // The rest of the header is one node's word.
		ctx, cancel := context.WithTimeout(ctx, askTimeout) // A node that hangs may have used up the first.
		defer cancel()
		if head, err = l.agreed.HeaderByNumber(ctx, head.Number); err != nil {
			return head, newest, err
		}
	}
	l.checkClaims(view)
	return head, l.trusted(view).Block, nil
}

// checkClaims remembers the blocks that one node has ahead of the rest, and notes the nodes whose blocks the ledger has passed by.
// Until then, a node that invents a block looks like the only one that is current.
func (l *indexedLedger) checkClaims(view *ethrpc.View) {
	history := l.store.History(l.side)
	tip := history.Tip()
	if tip == nil {
		return
	}
	isOpen := func(claim ethrpc.Header) bool { return tip.Number < claim.Number && tip.Time <= claim.Time }
	isMissed := func(claim ethrpc.Header) bool {
		i := slices.IndexFunc(history, func(summary *index.Summary) bool { return summary.Number >= claim.Number })
		if i < 0 {
			return !isOpen(claim)
		}
		if history[i].Number > claim.Number {
			return history[i].Time < claim.Time
		}
		return history[i].Hash != claim.Hash || history[i].Time != claim.Time
	}
	for node, claims := range l.claims {
		if slices.ContainsFunc(claims, isMissed) {
			if last, ok := l.missed[node]; ok && l.now().Sub(last) < distrustFor {
				l.refuted.Store(node, l.now())
			}
			l.missed[node], claims = l.now(), nil // One reorg can replace them all.
		}
		l.claims[node] = slices.DeleteFunc(claims, func(claim ethrpc.Header) bool { return !isOpen(claim) })
	}
	if view.Block.Number > view.Shared().Block.Number {
		l.watch(view.Leader, view.Block)
	}
	for node, head := range view.Ignored { // Such a head would count if its node began to hang.
		if isOpen(head) { // Or else a node that is late for one reorg would miss twice with the same block.
			l.watch(node, head)
		}
	}
}

func (l *indexedLedger) watch(node int, block ethrpc.Header) {
	claims := l.claims[node]
	isKnown := slices.ContainsFunc(claims, func(claim ethrpc.Header) bool {
		return claim.Hash == block.Hash && claim.Number == block.Number && claim.Time == block.Time
	})
	if !isKnown && len(claims) < maxClaims {
		l.claims[node] = append(claims, block)
	}
}

// trusted takes a view back to the block that most nodes have, if its own is from a node that has lately given false ones.
func (l *indexedLedger) trusted(view *ethrpc.View) *ethrpc.View {
	if at, ok := l.refuted.Load(view.Leader); ok && l.now().Sub(at.(time.Time)) < distrustFor {
		return view.Shared()
	}
	return view
}

// explain says why the nodes gave no current view. The text is shown to the public, so it never quotes an RPC error.
func (l *indexedLedger) explain(err error) error {
	doubt, _ := errors.AsType[*ethrpc.CannotTellError](err)
	switch {
	case doubt != nil && doubt.Reason == ethrpc.Stale:
		return fmt.Errorf("the next block of %s is overdue: the ledger has stopped, or its nodes lag", l.name)
	case doubt != nil && doubt.Reason == ethrpc.Future:
		return fmt.Errorf("the newest block of %s is stamped in the future", l.name)
	case doubt != nil && doubt.Reason != ethrpc.TooFew:
		return fmt.Errorf("its nodes of %s are on different branches", l.name)
	case len(l.nodes.Members()) > 1:
		return fmt.Errorf("no more than half of its nodes of %s answer", l.name)
	}
	return errNoNode(l.name)
}

func (l *indexedLedger) tip() *index.Summary { return l.store.History(l.side).Tip() }

// behind says why the index may be out of date. The text is shown to the public, so it never quotes an RPC error.
func (l *indexedLedger) behind() error {
	head, err := l.nodes.Head(context.Background()) // from memory
	tip, currentAt, undecided := l.tip(), l.currentAt(), l.undecided.Load()
	isLate := currentAt == nil || l.now().Sub(*currentAt) > maxLag
	switch {
	case err != nil:
		return fmt.Errorf("no node of %s is in reach", l.name)
	case tip != nil && tip.State == nil, tip == nil && undecided == nil:
		return fmt.Errorf("its index of %s is being built", l.name)
	case undecided != nil && (isLate || tip == nil):
		return *undecided
	case currentAt == nil || (isLate && tip.Hash != head.Hash):
		return fmt.Errorf("it has indexed %s to block %d, and its nodes are at %d", l.name, tip.Number, head.Number)
	case l.now().Add(l.slowBy()).Sub(index.Clock(tip.Time)) > l.maxHeadAge:
		return fmt.Errorf("its newest block of %s dates from %s: the ledger has stopped, or its nodes lag", l.name, index.Clock(tip.Time).Format(time.RFC3339))
	case l.mayBeCutOff(true):
		return fmt.Errorf("its next block of %s is overdue, and the signers do not confirm that there is none", l.name)
	}
	return nil
}

// mayBeCutOff reports whether the ledger may have gone on without the nodes. Nodes that are cut off together answer as those of a
// ledger that is idle or halted do, so only the signers, who have nodes of their own, can tell these apart.
// With grace, they may name a block just before one that has only now come.
func (l *indexedLedger) mayBeCutOff(hasGrace bool) bool {
	history, inbox := l.store.History(l.side), l.store.History(l.side.Other()).Tip()
	tip := history.Tip()
	if tip == nil || inbox == nil || inbox.State == nil {
		return false
	}
	pace := min(history.BlockTime(), maxBlockTime)
	if tip.Number < 2 { // It is not known yet.
		pace = maxBlockTime
	}
	if l.now().Sub(index.Clock(tip.Time)) <= pace+overdueAfter {
		return false
	}
	newest := history[len(history)-1:]
	// A block can be overdue as it comes. The feeds have then not been read since, and name one that is a little older.
	if last := l.current.Load(); hasGrace && last != nil && (last.head < tip.Number || l.now().Sub(last.rose) <= heardFor) {
		for len(newest) < len(history) && index.Clock(tip.Time).Sub(index.Clock(newest[0].Time)) <= heardFor {
			newest = history[len(history)-len(newest)-1:]
		}
	}
	return l.signers.disputes(newest, inbox.State.Threshold, l.now())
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
		status.AgeSeconds = max(0, l.now().Sub(status.IndexedTime).Truncate(time.Second).Seconds())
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
