package ethrpc

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// promptWithin is how long after the others a node may answer, without being called late.
const promptWithin = 150 * time.Millisecond

// Current asks every node for its head. It returns the newest head that is fresh, and on whose branch more than half of
// the listed nodes are, or else a *CannotTellError. A node that only lags is on the branch.
func Current(ctx context.Context, ledger Client, fresh Freshness) (*View, error) {
	return CurrentMeanwhile(ctx, ledger, fresh, nil)
}

// CurrentMeanwhile is Current. If that has to wait for a late node, it first calls meanwhile with the view of the others, so
// that the caller's work and the wait overlap. That view may yet turn out to be old, or disputed.
func CurrentMeanwhile(ctx context.Context, ledger Client, fresh Freshness, meanwhile func(*View)) (*View, error) {
	e := &election{ledger: ledger, members: membersOf(ledger), fresh: fresh, links: map[[2]int]*bool{}}
	e.results = make(chan func(), len(e.members)*len(e.members))
	defer e.borrowed.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for i, node := range e.members {
		one, isConnection := node.(member)
		e.ask(i, !isConnection || !one.isDown(), func() func() {
			head, err := node.Head(ctx)
			return func() { e.replies = append(e.replies, reply[Header]{i, head, err}) }
		})
	}

	var view *View
	var err error
	var graceEnds time.Time
	var late, grace <-chan time.Time
	for e.open > 0 && (view == nil || e.awaited > 0) {
		select {
		case <-late:
			meanwhile(view)
		case <-grace:
		case record := <-e.results:
			record()
		}
		for len(e.results) > 0 {
			(<-e.results)()
		}
		switch view, err = e.count(ctx, view); {
		case view == nil:
			late, grace = nil, nil
		case grace == nil:
			if graceEnds, grace = time.Now().Add(hedgeAfter), time.After(hedgeAfter); meanwhile != nil {
				late = time.After(promptWithin)
			}
		case !time.Now().Before(graceEnds):
			return e.withIgnored(e.withUnlinked(ctx, view)), nil
		}
	}
	return e.withIgnored(view), err
}

// election gathers the nodes' heads, and the links between them. No request waits for another, so no one node holds up the rest.
type election struct {
	ledger  Client
	members []Client
	fresh   Freshness

	replies []reply[Header]
	// links says of two members whether the first shows that its head descends from the second's. It is nil until it has answered.
	links map[[2]int]*bool

	results       chan func()
	open, awaited int            // requests, and those that are not to a node which is down
	borrowed      sync.WaitGroup // See askEach.
}

// ask starts a request to a member. The request returns a function that records its result.
func (e *election) ask(index int, isAwaited bool, request func() (record func())) {
	if e.open++; isAwaited {
		e.awaited++
	}
	run := func() {
		record := request()
		e.results <- func() {
			if e.open--; isAwaited {
				e.awaited--
			}
			record()
		}
	}
	if _, isConnection := e.members[index].(member); len(e.members) == 1 {
		run()
	} else if isConnection {
		go run()
	} else {
		e.borrowed.Go(run)
	}
}

// count returns the view that the results so far give. While links are missing, the last one stands.
func (e *election) count(ctx context.Context, last *View) (*View, error) {
	heads := slices.DeleteFunc(slices.Clone(e.replies), func(r reply[Header]) bool { return r.err != nil })
	if 2*len(heads) <= len(e.members) {
		return nil, tooFew(len(heads), len(e.members), e.replies)
	}
	slices.SortStableFunc(heads, func(a, b reply[Header]) int { return cmp.Compare(b.answer.Number, a.answer.Number) })

	var (
		best       *View
		unfit      error
		isComplete = true
		settled    = make([]bool, len(heads)) // the heads that are on the branch of best
		split      = cannotTell(Split, "the nodes are on different branches, and none has more than half of them to itself")
	)
	for i, candidate := range heads {
		if settled[i] {
			continue
		}
		if err := e.fresh.Check(candidate.answer); err != nil {
			unfit = cmp.Or(unfit, err)
			continue
		}
		unfit = split
		ancestors, votes, shared, isLinked := make([]bool, len(heads)), 0, candidate, true
		for j, other := range heads {
			var isKnown bool
			if ancestors[j], isKnown = e.isAncestor(ctx, other, candidate); ancestors[j] {
				if 2*votes <= len(e.members) {
					shared = other
				}
				votes++
			}
			isLinked = isLinked && isKnown
		}
		if isComplete = isComplete && isLinked; !isLinked || 2*votes <= len(e.members) {
			continue
		}
		if best != nil {
			best = nil // Nodes that have not reached the fork count for both sides.
			break
		}
		best, settled = e.viewAt(candidate, shared), ancestors
	}
	if !isComplete {
		best = cmp.Or(best, last)
	}
	if best == nil {
		return nil, unfit
	}
	return best, nil
}

func (e *election) viewAt(leader, shared reply[Header]) *View {
	view := &View{Client: e.ledger, Block: leader.answer, Leader: leader.member, members: e.members, shared: shared}
	view.first.Store(int64(leader.member))
	return view
}

// withUnlinked moves a view on to a later head whose node has yet to link it. What most nodes share stays as it is.
//
// SECURITY: otherwise near nodes that are cut off would pass for current beside a far one. A liar gains nothing, as it can invent a link.
func (e *election) withUnlinked(ctx context.Context, view *View) *View {
	for _, got := range e.replies {
		if got.err != nil || got.answer.Number <= view.Block.Number || e.fresh.Check(got.answer) != nil {
			continue
		}
		if is, isKnown := e.isAncestor(ctx, view.shared, got); is || !isKnown {
			view = e.viewAt(got, view.shared)
		}
	}
	return view
}

// withIgnored sets Ignored, if there is a view.
func (e *election) withIgnored(view *View) *View {
	if view == nil {
		return nil
	}
	view.Ignored = map[int]Header{}
	for _, got := range e.replies {
		if got.err == nil && got.answer.Number > view.Block.Number && e.fresh.Check(got.answer) == nil {
			view.Ignored[got.member] = got.answer
		}
	}
	return view
}

// isAncestor reports whether a block is a head, or comes before it on the branch of that head's node. If that takes requests,
// it starts them, and the answer is not known yet.
func (e *election) isAncestor(ctx context.Context, block, head reply[Header]) (is, isKnown bool) {
	switch {
	case block.answer.Number >= head.answer.Number:
		return block.answer.Hash == head.answer.Hash, true
	case block.answer.Number+1 == head.answer.Number:
		return block.answer.Hash == head.answer.Parent, true
	}
	pair, node := [2]int{head.member, block.member}, e.members[head.member]
	link, isAsked := e.links[pair]
	if !isAsked {
		e.links[pair] = nil
		e.ask(head.member, true, func() func() {
			ctx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			is := holds(ctx, node, block.answer) == nil && holds(ctx, node, head.answer) == nil
			return func() { e.links[pair] = &is }
		})
	}
	return link != nil && *link, link != nil
}
