package ethrpc

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// slackSeconds is how late a block may reach a node that is not said to lag.
	slackSeconds = 3
	// waryFor is how long the head waits for a slower node, after a read that too few could serve.
	waryFor = 10 * time.Minute
	// askEvery is how often WaitFor asks nodes that are not watched.
	askEvery = 100 * time.Millisecond
)

// Head returns the newest block that more than half of the nodes have. Pass it to Behind before answering from it.
func (q *Quorum) Head(ctx context.Context) (Header, error) {
	if q.pinned != nil {
		return q.pinned.Header, nil
	}
	head, isSplit, err := q.head(ctx)
	// Sound nodes differ for a moment in every reorg.
	for seen := time.Now(); isSplit && len(q.dialled) > 0 && time.Since(seen) < patience && pause(ctx, askEvery); {
		head, isSplit, err = q.head(ctx)
	}
	return head, err
}

// head also reports whether the nodes that are furthest on disagree, so that there is no head or only a much older one.
func (q *Quorum) head(ctx context.Context) (_ Header, isSplit bool, _ error) {
	named := q.pollHeads(ctx)
	head, err := q.newestShared(ctx, named)
	heads := highestFirst(named)
	if q.isBestEffort && len(q.seats) > 1 && len(heads) > 0 {
		shared := &head
		if err != nil {
			shared = nil
		}
		best := q.bestHead(heads, shared, func(block Header) bool {
			theirs, found := q.sharedAt(ctx, heads, block.Number)
			return found && headerText(theirs) == headerText(block)
		})
		q.trust.isAlone.Store(len(heads) == 1 || heads[1].answer.Number+1 < best.Number)
		return best, false, nil
	}
	if err == nil {
		q.trust.isAlone.Store(false)
	}
	// SECURITY: a liar could vouch for each block that only one honest node has yet, and then refuse to be read there.
	if err == nil && q.isWary() {
		if slowest := heads[len(heads)-1].answer; slowest.Number < head.Number && slowest.Time+slackSeconds >= head.Time {
			if older, found := q.sharedAt(ctx, heads, slowest.Number); found && older.Time+slackSeconds >= head.Time {
				return older, false, nil
			}
		}
	}
	if err != nil {
		return head, ReasonOf(err) == Split, err
	}
	reached := heads[len(q.seats)/2].answer // Most nodes have its height, but its time may be a liar's.
	return head, head.Number < reached.Number && head.Time+slackSeconds < reached.Time, nil
}

// pollHeads returns the nodes' heads. While one is awaited to decide between the others, those are asked again.
func (q *Quorum) pollHeads(ctx context.Context) []reply[Header] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var once sync.Once
	agreed := make(chan []reply[Header], 1)
	wait := func(named []reply[Header]) time.Duration {
		limit := q.waitForBlocks(named)
		if split := highestFirst(named); limit == longPatience && len(q.dialled) > 0 && q.isMost(len(split)) {
			go once.Do(func() {
				if q.askUntilAgreed(ctx, split) {
					agreed <- split
					cancel()
				}
			})
		}
		return limit
	}
	named := poll[Header]{ask: func(ctx context.Context, node *seat) (Header, error) { return node.head(ctx) }, wait: wait, isOfHeads: true}.run(ctx, q)
	if len(agreed) > 0 {
		return <-agreed
	}
	return named
}

// askUntilAgreed renews some replies until most nodes name one head. It returns false if ctx ends first.
func (q *Quorum) askUntilAgreed(ctx context.Context, named []reply[Header]) bool {
	for delay := askEvery; pause(ctx, delay); delay += askEvery {
		for i := range named {
			named[i].answer, named[i].err = q.seats[named[i].member].head(ctx)
		}
		if q.isMost(len(commonest(those(named, isNil), ballotOf(headerText)))) {
			return true
		}
	}
	return false
}

// WaitFor returns the head once it has reached a height. If ctx ends first, the error matches ErrCannotTell.
func (q *Quorum) WaitFor(ctx context.Context, height uint64) (head Header, failure error) {
	for {
		q.mu.Lock()
		newHead := q.newHead
		q.mu.Unlock()
		switch latest, err := q.Head(ctx); {
		case err == nil && latest.Number >= height:
			return latest, nil
		case err == nil:
			head, failure = latest, catchingUp(latest.Number, height)
		case failure == nil || ctx.Err() == nil:
			failure = err
		}
		select {
		case <-ctx.Done():
			return head, failure
		case <-newHead:
		case <-time.After(askEvery):
		}
	}
}

// HeaderByTag returns the newest block that the tag has reached on more than half of the nodes.
func (q *Quorum) HeaderByTag(ctx context.Context, tag string) (Header, error) {
	ask := onBranchOf(q, func(ctx context.Context, node *seat) (Header, error) {
		tagged, err := node.HeaderByTag(ctx, tag)
		if err == nil && q.pinned != nil && tagged.Number > q.pinned.Number {
			return q.pinned.Header, q.linkTo(ctx, node, tagged, q.pinned.Number, q.pinned.Hash)
		} else if err != nil {
			return tagged, err
		}
		if err = q.link(ctx, node, tagged.Number, tagged.Hash); ReasonOf(err) == Unchecked {
			return tagged, nil // A block that has the tag is on every later branch.
		}
		return tagged, err
	})
	return onceJoined(ctx, q, func() (_ Header, mayJoin bool, _ error) {
		named := poll[Header]{ask: ask, wait: q.waitForBlocks}.run(ctx, q)
		if denials := those(named, isNotFound); q.isMost(len(denials)) {
			return Header{}, false, denials[0].err
		}
		tagged, err := q.newestShared(ctx, named)
		tags := highestFirst(named)
		if err != nil && q.isBestEffort && len(tags) > 0 {
			return tags[len(tags)-1].answer, false, nil
		}
		return tagged, err != nil && len(tags) > 0 && len(those(named, isMoved)) > 0, err
	})
}

func (s *seat) head(ctx context.Context) (Header, error) {
	head, err := s.Head(ctx)
	if err == nil {
		s.heads.Add(head.Hash, head)
		s.height.Store(head.Number)
	}
	return head, err
}

func (q *Quorum) isWary() bool { return isWithin(q.splitAt.Load(), waryFor) }

func isWithin(event *time.Time, last time.Duration) bool {
	return event != nil && time.Since(*event) < last
}

// waitForBlocks says how long to wait for more nodes to name their newest block.
func (q *Quorum) waitForBlocks(named []reply[Header]) time.Duration {
	blocks, same := highestFirst(named), commonest(named, ballotOf(headerText))
	switch {
	case q.isMost(len(same)) && same[0].err == nil && q.maxAge > 0 && Behind(same[0].answer, 0, q.maxAge, time.Now()) != nil:
		return patience
	case q.isMost(len(same)) && (q.isWary() || q.isEager), q.isEager && len(blocks) > 0:
		return briefly
	case q.isMost(len(same)):
		return 0
	case q.isMost(len(blocks)) && blocks[0].answer.Parent == blocks[len(blocks)-1].answer.Hash:
		return briefly
	case q.isBestEffort && len(blocks) > 0:
		return patience
	case q.isMost(len(named)):
		return longPatience
	}
	return untilAllReply
}

func highestFirst(named []reply[Header]) []reply[Header] {
	blocks := those(named, isNil)
	slices.SortFunc(blocks, func(a, b reply[Header]) int {
		return cmp.Or(cmp.Compare(b.answer.Number, a.answer.Number), cmp.Compare(a.member, b.member))
	})
	return blocks
}

// newestShared returns the highest of the named blocks that more than half of the nodes have, at or below the one they named.
func (q *Quorum) newestShared(ctx context.Context, named []reply[Header]) (Header, error) {
	blocks := highestFirst(named)
	for i := len(q.seats) / 2; i < len(blocks); i++ {
		if number := blocks[i].answer.Number; i == len(q.seats)/2 || number < blocks[i-1].answer.Number {
			if shared, found := q.sharedAt(ctx, blocks, number); found {
				return shared, nil
			}
		}
	}
	return Header{}, undecided(q, named)
}

// sharedAt returns the block of that number, if more than half of the nodes have it at or below the one they named.
func (q *Quorum) sharedAt(ctx context.Context, blocks []reply[Header], number uint64) (_ Header, found bool) {
	var recalled []reply[Header]
	reached := map[*seat]Header{}
	for _, named := range blocks {
		node, block := q.seats[named.member], named.answer
		for steps := 0; block.Number > number && steps < keptHeads; steps++ {
			if parent, found := node.heads.Peek(block.Parent); found {
				block = parent
			}
		}
		if block.Number == number {
			recalled = append(recalled, reply[Header]{member: named.member, answer: block})
		}
		if named.answer.Number >= number {
			reached[node] = block
		}
	}
	if same := commonest(recalled, ballotOf(headerText)); q.isMost(len(same)) {
		return same[0].answer, true
	}
	ballot := ballotOf(headerText)
	ask := func(ctx context.Context, node *seat) (Header, error) {
		switch block, has := reached[node]; {
		case !has:
			return Header{}, errOtherBranch
		case block.Number == number:
			return block, nil
		}
		node.isUnlinked.Store(true)
		block, err := node.HeaderByNumber(ctx, number)
		node.isUnlinked.Store(err != nil)
		return block, err
	}
	same := commonest(poll[Header]{ask: ask, wait: waitForVotes(q, ballot, patience), isOfHeads: true}.run(ctx, q), ballot)
	if !q.isMost(len(same)) || same[0].err != nil {
		return Header{}, false
	}
	return same[0].answer, true
}
