package ethrpc

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

const (
	// maxBlockSeconds bounds the wait for a next block, because on a ledger that idles the last interval can be any.
	maxBlockSeconds = 12
	// headStart is how long an eager quorum waits for most nodes to have a block that one has.
	headStart = 400 * time.Millisecond
	// turn is how long a node is believed against one other. It is a little over one of the slowest blocks.
	turn = (maxBlockSeconds + 1) * time.Second
	// distrustFor is how long an eager quorum waits for votes, once its nodes have contradicted each other.
	distrustFor = 10 * time.Minute
)

var (
	errLags = errors.New("a node lags")
	// These are the reasons that Misled gives. Honest nodes can differ about the branch, but not about a block.
	errContradicted = errors.New("a node was believed alone, and another contradicts it, so one may be lying")
	errBranches     = errors.New("a node was believed alone about a branch that the others have not followed, as happens in a reorg")
)

// effort is how far a quorum goes without a majority. The zero value is not at all.
type effort struct {
	isBestEffort, isEager, countsLaggards bool
	maxAge                                time.Duration
}

// Misled reports, once, that an answer without a majority may have been false. The caller should forget what it has been told.
func (q *Quorum) Misled() error {
	q.trust.mu.Lock()
	defer q.trust.mu.Unlock()
	q.trust.endTurnIfDue()
	reason := q.trust.misled
	q.trust.misled = nil
	return reason
}

// Mempool is a Client that also knows the first nonce of an account that neither a block nor a mempool has used.
type Mempool interface {
	Client
	PendingNonce(ctx context.Context, account common.Address) (uint64, error)
}

// Overtaken returns the newest block of most nodes, and a client for their word, if that block is overdue and one node's later
// head is taken in its place. Otherwise the client is nil.
func (q *Quorum) Overtaken() (Header, Mempool) {
	if shared := q.trust.overtaken.Load(); shared != nil && q.isOverdue(*shared) {
		return *shared, &Quorum{panel: q.panel}
	}
	return Header{}, nil
}

// IsAlone reports whether one node has the only say on prices: the others were down or over a block behind at the last head, or gave
// no answer when last asked for the going tip or for a block's tips. It is false for a list of one, whose node is trusted.
func (q *Quorum) IsAlone() bool {
	return q.trust.isAlone.Load() || q.trust.suggestsAlone.Load() || q.trust.givesTipsAlone.Load()
}

// Rotate is for a caller that has found an answer to be false. Another node is then believed where there is no majority.
func (q *Quorum) Rotate() {
	q.trust.mu.Lock()
	defer q.trust.mu.Unlock()
	q.trust.contradictedAt = time.Now()
	q.trust.demote(q.trust.order[0])
}

// trust chooses the node that is believed where there is no majority.
//
// SECURITY: of two nodes that contradict each other, nothing shows which lies. So neither may be believed for good.
type trust struct {
	mu             sync.Mutex
	order          []int // the nodes, from the one that is believed first
	contradictedAt time.Time
	// disputed is a node that was believed and contradicted. At turnEnds, unless that is zero, it goes last,
	// and the reason becomes what Misled reports.
	disputed       int
	turnEnds       time.Time
	reason, misled error

	// lone is the oldest head that one node has named, and most have yet to. isLoneTaken means that the caller was given it.
	lone        *reply[Header]
	loneSince   time.Time
	isLoneTaken bool
	// overtaken is the newest block of most nodes, if the last head was a later one.
	overtaken atomic.Pointer[Header]
	// These are the three ways in which IsAlone.
	isAlone, suggestsAlone, givesTipsAlone atomic.Bool
}

func (t *trust) demote(member int) {
	t.order = append(slices.DeleteFunc(t.order, func(other int) bool { return other == member }), member)
}

func (t *trust) endTurnIfDue() {
	if !t.turnEnds.IsZero() && !time.Now().Before(t.turnEnds) {
		t.demote(t.disputed)
		t.turnEnds, t.misled, t.lone = time.Time{}, t.reason, nil
	}
}

func (t *trust) isShaken() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.contradictedAt) < distrustFor
}

// dispute notes that a node whose word was taken has been contradicted. The first time, its turn ends at once.
func (t *trust) dispute(believed int, reason error) { t.disputeSince(believed, reason, time.Now()) }

func (t *trust) disputeSince(believed int, reason error, since time.Time) {
	length := turn
	if !t.isShaken() {
		length = 0
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.contradictedAt = time.Now(); t.turnEnds.IsZero() {
		t.disputed, t.reason, t.turnEnds = believed, reason, since.Add(length)
	}
}

// preferred returns the reply of the node that is believed first.
func preferred[T any](t *trust, replies []reply[T]) reply[T] {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.endTurnIfDue()
	return slices.MinFunc(replies, func(a, b reply[T]) int { return slices.Index(t.order, a.member) - slices.Index(t.order, b.member) })
}

// isHasty reports whether the quorum answers without waiting for a vote.
func (q *Quorum) isHasty() bool { return q.isEager && !q.trust.isShaken() }

// fromQuickest asks one node for the logs up to a block, since they are most of the traffic and an eager caller checks them.
// Once that has failed, or the caller has found a lie, the nodes vote on logs for a while.
func (q *Quorum) fromQuickest(ctx context.Context, to uint64, read func(context.Context, *seat) ([]types.Log, error)) (_ []types.Log, isServed bool) {
	node := q.quickest.Load()
	if !q.isHasty() || node == nil || node.height.Load() < to || isWithin(q.failedAloneAt.Load(), distrustFor) {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	logs, err := read(ctx, node)
	if err != nil {
		q.failedAloneAt.Store(new(time.Now()))
	}
	return logs, err == nil
}

// bestHead chooses among the heads, highest first, where shared is the newest block of most nodes, or nil. It notes which nodes
// are left behind, and have no vote until they catch up.
func (q *Quorum) bestHead(heads []reply[Header], shared *Header, isOnBranch func(Header) bool) Header {
	isUnlinked := func(h reply[Header]) bool { return shared == nil && q.seats[h.member].isUnlinked.Load() }
	if linked := slices.DeleteFunc(slices.Clone(heads), isUnlinked); len(linked) > 0 {
		heads = linked
	}
	best := heads[0]
	if q.trust.isShaken() {
		if current := slices.DeleteFunc(slices.Clone(heads), func(h reply[Header]) bool { return q.isOverdue(h.answer) }); len(current) > 0 {
			best = preferred(&q.trust, current)
		}
	}
	overtaken := shared
	switch {
	case shared == nil && q.isMost(len(heads)):
		q.trust.dispute(best.member, errBranches)
	case shared != nil && !q.overtakes(best, *shared, len(heads), isOnBranch):
		best.answer, overtaken = *shared, nil
	}
	q.trust.overtaken.Store(overtaken)
	for _, node := range q.seats {
		if node.height.Load() < best.answer.Number && (shared == nil || shared.Number < best.answer.Number) {
			node.lacks.Store(best.answer.Number)
		} else {
			node.lacks.Store(0)
		}
	}
	return best.answer
}

// overtakes reports whether one node's head is taken, and not the newest block of most of those that are up.
func (q *Quorum) overtakes(best reply[Header], shared Header, up int, isOnBranch func(Header) bool) bool {
	t, now, isAhead := &q.trust, time.Now(), best.answer.Number > shared.Number
	if !q.isEager {
		return isAhead && q.maxAge > 0 && Behind(shared, 0, q.maxAge, now) != nil && Behind(best.answer, 0, q.maxAge, now) == nil
	}
	t.mu.Lock()
	lone, since, wasTaken := t.lone, t.loneSince, t.isLoneTaken
	t.mu.Unlock()
	isCurrent := !q.isOverdue(shared)
	if isDue := lone != nil && lone.answer.Number <= shared.Number; isDue || lone != nil && isCurrent && now.Sub(since) > turn {
		if wasTaken && (!isDue || !isOnBranch(lone.answer)) {
			t.disputeSince(lone.member, errBranches, since)
		}
		lone = nil
	}
	if lone == nil {
		if since, wasTaken = now, false; isAhead {
			lone = &best
		}
	}
	isOutvoted := isCurrent && up > 2 && (t.isShaken() || best.answer.Number > shared.Number+1)
	isEarly := best.answer.Number == shared.Number+1 && now.Sub(since) < headStart && !wasTaken
	isTaken := isAhead && !isOutvoted && !isEarly
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lone, t.loneSince, t.isLoneTaken = lone, since, wasTaken || isTaken
	return isTaken
}

// isOverdue reports whether a block's successor should have arrived.
// SECURITY: the longest interval counts. A liar that could shorten it would be believed for most of every block.
func (q *Quorum) isOverdue(head Header) bool {
	var intervals []uint64
	for _, node := range q.seats {
		if parent, found := node.heads.Peek(head.Parent); found && parent.Time <= head.Time {
			intervals = append(intervals, head.Time-parent.Time)
		}
	}
	interval := uint64(maxBlockSeconds)
	if len(intervals) > 0 {
		interval = min(slices.Max(intervals), interval)
	}
	return head.Time+interval+slackSeconds < uint64(time.Now().Unix())
}

// believe returns the commonest of answers that have no majority, or the preferred node's if none is.
func believe[T any](q *Quorum, answers []reply[T], ballot func(reply[T]) string) reply[T] {
	if same := commonest(answers, ballot); 2*len(same) > len(answers) {
		return same[0]
	}
	return preferred(&q.trust, answers)
}
